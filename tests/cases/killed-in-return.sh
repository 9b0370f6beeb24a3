# shellcheck shell=bash
# For cases in which a worker waits at a pipe, and gets SIGTERM while it is frozen for its return. MOVE=true is the control.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/lib.sh"

# leaves_item ARGUMENT: whether what is sent afterwards stays in the pipe. A worker that lacks a core would take it natively too.
leaves_item() {
    # shellcheck disable=SC2016
    [[ $(on n0 $ONE_USER bash -c '
        rm -f queue said && mkfifo queue said && exec 3<>queue
        roam run --on n1 ./killed-in-return-takes-input $1 <&3 >said &
        read -r pid <said && sleep 0.2
        $0 move "$pid" home >&2 &
        sleep 0.25 && kill "$pid"
        sleep 0.1
        while grep -qs "^State:.R" /proc/"$pid"/task/*/status; do sleep 0.01; done
        echo item >&3
        wait
        read -r -t 1 item <&3 && echo "$item"' "${MOVE:-roam}" "$1") == item ]]
}

lab_up --nodes 2 --manual --link 2mbit
compile n0 killed-in-return-takes-input -static -pthread
