# shellcheck shell=bash
# For cases in which a worker waits at a pipe and gets a fatal signal. The slow link makes a freeze long enough to aim at.

. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/lib.sh"

# leaves_item CALL FROM TO SIGNAL CORE_LIMIT: whether what is sent afterwards stays in the pipe. It is moved unless TO is FROM.
# A worker that lacks a core would take the item natively too.
leaves_item() {
    # shellcheck disable=SC2016
    [[ $(on n0 "$ONE_USER" bash -c '
        ulimit -S -c "$4" && rm -f queue said && mkfifo queue said && exec 3<>queue
        place=() && [[ $1 == n0 ]] || place=(--on "$1")
        env --default-signal roam run "${place[@]}" ./dying-reader "$0" <&3 >said &
        read -r pid <said && sleep 0.4
        [[ $1 == "$2" ]] || roam move "$pid" "$2" >&2 &
        sleep 0.25 && kill -s "$3" "$pid"
        sleep 0.1
        while grep -qs "^State:.R" /proc/"$pid"/task/*/status; do sleep 0.01; done
        echo item >&3
        wait
        read -r -t 1 item <&3 && echo "$item"' "$@") == item ]]
}

lab_up --nodes 3 --manual --link 2mbit
compile n0 dying-reader -static -pthread
