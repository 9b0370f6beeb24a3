#!/bin/bash
# GNU parallel over ssh, and Slurm, on a lab's nodes. /home/peers holds their programs: see scripts/fetch-peers.
#   peer.sh keys NODES            makes the keys and settings in /home/peer, to be copied to every node
#   peer.sh serve                 starts this node's servers
#   peer.sh ready NODES           succeeds once all of them answer
#   peer.sh xargs|parallel|slurm NODES COMMAND...
#                                 runs COMMAND for each line of /home/tasks, which replaces its {}
set -eu
cd /home
ssh="ssh -F /home/peer/ssh_config"
export SLURM_CONF=/home/peer/slurm.conf

case $1 in
keys)
    mkdir -m 700 peer
    peers/bin/ssh-keygen -qN '' -t ed25519 -f peer/key 2>/dev/null || ssh-keygen -qN '' -t ed25519 -f peer/key
    head -c 128 /dev/urandom | install -m 600 /dev/stdin peer/munge.key
    cat >peer/ssh_config <<END
IdentityFile /home/peer/key
StrictHostKeyChecking no
UserKnownHostsFile /dev/null
LogLevel error
ControlMaster auto
ControlPath /tmp/ssh-%h
ControlPersist 600
END
    # Named so that Slurm does not look for systemd. Nothing here uses it.
    echo CgroupPlugin=cgroup/v1 >peer/cgroup.conf
    cat >peer/slurm.conf <<END
ClusterName=lab
SlurmctldHost=n0
SlurmUser=root
StateSaveLocation=/tmp/slurm-state
SlurmdSpoolDir=/tmp/slurm-spool
ProctrackType=proctrack/pgid
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
ReturnToService=2
NodeName=n[0-$(($2 - 1))] CPUs=1
PartitionName=all Nodes=ALL Default=YES
END
    ;;
serve)
    mount -t overlay -o lowerdir=/home/peers:/usr overlay /usr
    { cat /etc/passwd && echo sshd:x:999:65534::/run/sshd:/usr/sbin/nologin; } >/tmp/passwd
    mount --bind /tmp/passwd /etc/passwd
    mkdir -p /run/sshd /run/munge /tmp/slurm-state /tmp/slurm-spool
    /usr/sbin/sshd -f /dev/null -h /home/peer/key -o AuthorizedKeysFile=/home/peer/key.pub -o StrictModes=no
    /usr/sbin/munged --force --key-file peer/munge.key --log-file /tmp/munge.log --seed-file /tmp/munge.seed
    if [[ $HOSTNAME == n0 ]]; then /usr/sbin/slurmctld-wlm -L /tmp/slurmctld.log; fi
    /usr/sbin/slurmd-wlm -d /usr/sbin/slurmstepd-wlm -L /tmp/slurmd.log
    ;;
ready)
    # This also opens the connections that GNU parallel then finds ready.
    for node in $(seq -f n%g 1 $(($2 - 1))); do $ssh "$node" true; done
    [[ $(sinfo --noheader --states idle --format %D) == "$2" ]]
    ;;
xargs)
    xargs -a tasks -P "$2" -I {} "${@:3}" >>results
    ;;
parallel)
    HOME=/tmp parallel --will-cite -a tasks --ssh "$ssh" --sshlogin "1/:,$(seq -s, -f 1/n%g 1 $(($2 - 1)))" "${@:3}" >>results
    ;;
slurm)
    salloc --quiet --ntasks "$2" xargs -a tasks -P "$2" -I {} srun --quiet --nodes 1 --ntasks 1 --exact "${@:3}" >>results
    ;;
esac
