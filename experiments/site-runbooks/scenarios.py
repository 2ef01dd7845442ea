"""Usage: unshare -n python3 scenarios.py NAME [ARGUMENT...], as root, with TMPDIR set and with rootdiff, billing, writer and nft on PATH."""
import json, os, random, subprocess, sys
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from time import sleep, time

from harness import A, B, Deployment

RECOVER_A = "cluster recover --lost-site a --endpoints 127.0.2.1:7400 --wait 40s"


def run_switchover(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.show("status", 30)
    for site in "ba":
        deployment.show(f"cluster switchover --to {site} --wait 60s")
        deployment.show("status --check", 30)
        deployment.wait_until_healthy()
    for state in ("cut", "up", "slow", "up"):
        deployment.set_link(state)
        sleep(10 if state != "up" else 5)
        deployment.show("status --check", 24)
    deployment.wait_until_healthy()
    deployment.check_history(False)


def run_lost_site_tls(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.show("consumer hold billing-safe --limit 72h")
    deployment.set_link("cut")
    sleep(3)
    deployment.send_signal(A)
    deployment.show("status --endpoints 127.0.2.1:7400")
    deployment.show(RECOVER_A + " --dry-run", 30)
    deployment.show(RECOVER_A)
    deployment.show(RECOVER_A + " --force")
    deployment.show("status --check", 30)
    deployment.wait_until_healthy()
    deployment.show(RECOVER_A + " --force")
    deployment.set_link("up")
    deployment.start_nodes(A)
    sleep(6)
    deployment.list_exited()
    deployment.send_signal(A)
    deployment.start_nodes(A, is_wiped=True)
    deployment.show("cluster set --standby-site a")
    sleep(3)
    deployment.show("cluster set --standby-site a")
    deployment.wait_until_healthy()
    deployment.show("cluster switchover --to a --wait 60s")
    deployment.wait_until_healthy()
    deployment.show("status", 30)
    deployment.check_history(True)


def run_lost_standby(deployment: Deployment) -> None:
    deployment.set_up_standby()
    for command in ("set --standby-site a", "set --standby-site B", "set --standby-site=", "switchover --to a --wait 5s", "switchover --to c", "switchover",
                    "recover --lost-site c --force", "recover --lost-site a --force --wait 10s", "recover --lost-site b --force --wait 10s", "recover --lost-site= --force",
                    "recover --lost-site a --lost-nodes 1 --force", "recover --lost-nodes 9 --force"):
        deployment.show("cluster " + command)
    deployment.show("follow --group archive-safe --member z")
    deployment.send_signal(B)
    sleep(4)
    deployment.show("cluster switchover --to b --wait 6s")
    deployment.show("status", 30)
    deployment.show("cluster recover --lost-site b --dry-run")
    deployment.show("cluster recover --lost-site b --force --wait 30s")
    deployment.wait_until_healthy(30)
    deployment.show("status", 30)
    deployment.check_history(False)


def run_lost_quorum(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.send_signal("a3", SIGSTOP)
    sleep(4)
    deployment.send_signal("a1 a2")
    deployment.send_signal("a3", SIGCONT)
    command = "cluster recover --lost-nodes 127.0.1.1,127.0.1.2 --wait 40s"
    deployment.show(command + " --dry-run", 30)
    deployment.show(command + " --force")
    deployment.show("status", 30)
    deployment.start_nodes("a1 a2", is_wiped=True)
    deployment.wait_until_healthy()
    deployment.show("status", 30)
    deployment.check_history(True)


def recover_site(deployment: Deployment, site: str) -> None:
    command = f"cluster recover --lost-site {site} --endpoints 127.0.{2 if site == 'a' else 1}.1:7400 --wait 40s --force"
    if deployment.show(command, 6):
        sleep(3)
        deployment.show(command, 22)
    deployment.wait_until_healthy(40)


def run_loss_in_switchover(deployment: Deployment, site: str, delay: str) -> None:
    deployment.set_up_standby()
    deployment.show("cluster switchover --to b --wait 0")
    sleep(float(delay))
    deployment.set_link("cut")
    sleep(4)
    deployment.send_signal(A if site == "a" else B)
    recover_site(deployment, site)
    deployment.show("status", 16)
    deployment.check_history(True)


def run_cut_past_repair_grace(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.show("cluster set --repair-grace 5s --force")
    sleep(1)
    deployment.set_link("cut")
    sleep(12)
    deployment.send_signal(A)
    deployment.start_nodes(A)
    sleep(8)
    deployment.consumers["plain-late-safe"] = deployment.consumers["plain-safe"]
    deployment.spawn("plain-late-safe", deployment.consumers["plain-safe"], deployment.client_environment)
    deployment.send_signal("archive-safe billing-safe")
    for name in ("archive-safe", "billing-safe"):
        deployment.spawn(name, deployment.consumers[name], deployment.client_environment)
    sleep(8)
    deployment.show("status", 30)
    deployment.send_signal(f"{A} {B}")
    deployment.start_nodes(B)
    sleep(2)
    recover_site(deployment, "a")
    deployment.check_history(True)


def run_primary_alive(deployment: Deployment, state: str) -> None:
    deployment.set_up_standby()
    deployment.set_link("cut")
    sleep(3)
    if state == "paused":
        deployment.send_signal(A, SIGSTOP)
    else:
        deployment.set_link(state)
    sleep(2)
    recover_site(deployment, "a")
    sleep(5)
    if state == "paused":
        deployment.send_signal(A, SIGCONT)
    deployment.set_link("cut")
    sleep(10)
    deployment.set_link("up")
    sleep(12)
    deployment.check_history(True)


def run_interrupted_recovery(deployment: Deployment, delay: str) -> None:
    deployment.set_up_standby()
    deployment.set_link("cut")
    sleep(2)
    deployment.send_signal(A)
    sleep(2)
    count_epochs = lambda: open("b3.log").read().count("entered a new recovery epoch")
    for victims in ("b1", B, "b2", "b3"):
        epoch_count, deadline = count_epochs(), time() + 6
        commands = [deployment.start_command(f"cluster recover --lost-site a --endpoints 127.0.2.{index}:7400 --wait 15s --force") for index in (1, 2, 3)]
        while count_epochs() == epoch_count and time() < deadline:
            sleep(0.005)
        sleep(float(delay))
        deployment.send_signal(victims)
        sleep(0.5)
        deployment.start_nodes(victims)
        sleep(2)
        for command in commands:
            deployment.wait_for_command(command, 2)
    recover_site(deployment, "a")
    deployment.check_history(True)


def import_records(deployment: Deployment, record_count: int) -> None:
    with open("records.jsonl", "w") as file:
        file.writelines(json.dumps({"key": f"bulk/{index}", "value": os.urandom(100).hex()}) + "\n" for index in range(record_count))
    deployment.show("import records.jsonl", 2)


def run_loss_in_first_copy(deployment: Deployment, delay: str) -> None:
    import_records(deployment, 20000)
    deployment.start_consumers()
    sleep(3)
    deployment.show("cluster set --standby-site b")
    sleep(float(delay))
    deployment.set_link("cut")
    sleep(2)
    deployment.show("status", 40)
    deployment.send_signal(A)
    deployment.show(RECOVER_A + " --dry-run", 30)
    deployment.show(RECOVER_A + " --force", 4)
    deployment.show(RECOVER_A + " --force --empty-lost-shards", 4)
    deployment.wait_until_healthy(30)
    deployment.check_history(True, is_standby_loss_allowed=True)


def run_wiped_primary(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.send_signal(A)
    deployment.start_nodes(A, is_wiped=True)
    sleep(6)
    deployment.show("cluster init --nodes 3 --shards 16 --endpoints 127.0.1.1:7400 --wait 5s")
    deployment.show("status", 20)
    recover_site(deployment, "a")
    deployment.show("status", 20)
    deployment.check_history(True)


def run_both_recover(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.set_link("cut")
    sleep(4)
    recover_site(deployment, "b")
    recover_site(deployment, "a")
    deployment.set_link("up")
    sleep(15)
    for subnet in (1, 2):
        deployment.show(f"status --endpoints 127.0.{subnet}.1:7400", 20)
    deployment.check_history(True, is_standby_loss_allowed=True)


def run_switchover_faults(deployment: Deployment, seed: str) -> None:
    generator = random.Random(seed)
    deployment.set_up_standby()
    for _ in range(8):
        commands = [deployment.start_command(f"cluster switchover --to {generator.choice('ab')} --wait 6s") for _ in range(2)]
        sleep(generator.uniform(0, 3))
        victims = generator.choice(["a1", "a2", "b1", "b3", "a1 b2", A, B])
        fault = generator.choice(["kill", "pause", "cut"])
        deployment.set_link("cut") if fault == "cut" else deployment.send_signal(victims, SIGKILL if fault == "kill" else SIGSTOP)
        sleep(generator.uniform(0.5, 4))
        deployment.set_link("up") if fault == "cut" else deployment.start_nodes(victims) if fault == "kill" else deployment.send_signal(victims, SIGCONT)
        for command in commands:
            deployment.wait_for_command(command)
    deployment.show("cluster switchover --to b --wait 60s")
    deployment.wait_until_healthy()
    deployment.check_history(False)


def run_standby_node_loss(deployment: Deployment, mode: str) -> None:
    deployment.set_up_standby()
    if mode == "wiped":
        deployment.send_signal("b2")
        deployment.start_nodes("b2", is_wiped=True)
        deployment.wait_until_healthy()
    elif mode == "drained":
        deployment.show("node drain 127.0.2.2 --wait 0")
        sleep(1.2)
    elif mode == "removed":
        deployment.set_link("cut")
        sleep(3)
        deployment.show("node remove 127.0.2.2 --wait 5s --force")
    deployment.set_link("cut")
    sleep(5)
    deployment.show("status", 40)
    deployment.send_signal(A + (" b2" if mode == "dead" else ""))
    recover_site(deployment, "a")
    if mode == "dead":
        command = "cluster recover --lost-nodes 127.0.1.1,127.0.1.2,127.0.1.3,127.0.2.2 --force --wait 20s"
        deployment.show(command, 24)
        deployment.show(command + " --empty-lost-shards", 24)
        deployment.show("status", 24)
    deployment.check_history(True, is_standby_loss_allowed=mode == "dead")


def run_wrong_site(deployment: Deployment) -> None:
    deployment.set_up_standby()
    for name, site in (("b1", "B"), ("a1", "b"), ("b2", "a"), ("a2", "")):
        deployment.send_signal(name, SIGTERM)
        deployment.start_nodes(name, site=site)
        sleep(5)
        deployment.list_exited()
        deployment.show("status", 24)
        deployment.send_signal(name, SIGTERM)
        deployment.start_nodes(name)
        deployment.wait_until_healthy(30)
    deployment.check_history(False)


def run_held_consumer(deployment: Deployment, mode: str) -> None:
    deployment.start_consumers()
    sleep(5)
    for name in ("billing-safe", "archive-safe"):
        deployment.show(f"consumer hold {name} --limit 72h", 2)
    deployment.send_signal("billing-safe archive-safe", SIGTERM)
    deployment.show("cluster set --retention 10s --force")
    sleep(15)
    cursor = next(row["cursor"] for row in map(json.loads, reversed(open("archive-safe.out").readlines())) if row["shard"] == 0 and "cursor" in row)
    check_cursor = lambda: deployment.log(f"diff from the held cursor exits with {deployment.run(f'diff 0 --from {cursor}', is_quiet=True).returncode}")
    check_cursor()
    deployment.show("cluster set --standby-site b")
    deployment.wait_until_healthy()
    if mode == "switchover":
        deployment.show("cluster switchover --to b --wait 60s")
    sleep(15)
    check_cursor()
    deployment.show("consumer list", 20)
    deployment.set_link("cut")
    sleep(1)
    deployment.send_signal(B if mode == "switchover" else A)
    recover_site(deployment, "b" if mode == "switchover" else "a")
    check_cursor()
    sleep(12)
    check_cursor()
    for name in ("billing-safe", "archive-safe"):
        deployment.spawn(name, deployment.consumers[name], deployment.client_environment)
    deployment.check_history(True)


def run_repeated_loss(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.consumers["archive-exclusive"] = "rootdiff follow --group exclusive --member m --fenced-sink=false --allow-resnapshot".split()
    deployment.spawn("archive-exclusive", deployment.consumers["archive-exclusive"], deployment.client_environment)
    for index, (site, nodes) in enumerate((("a", A), ("b", B), ("a", A))):
        deployment.set_link("cut")
        sleep(2)
        deployment.show(f"backup create backup{index}" + (f" --since backup{index - 1}" if index else ""), 4)
        deployment.send_signal(nodes)
        recover_site(deployment, site)
        deployment.set_link("up")
        deployment.start_nodes(nodes, is_wiped=True)
        sleep(3)
        deployment.show(f"cluster set --standby-site {site}")
        deployment.wait_until_healthy()
        sleep(1)
    deployment.show("backup create backup3 --since backup2", 4)
    deployment.show("backup verify backup3", 4)
    deployment.check_history(True)


def run_lost_quorum_without_standby(deployment: Deployment) -> None:
    deployment.start_consumers()
    sleep(4)
    deployment.send_signal("a3")
    sleep(4)
    deployment.send_signal("a1 a2")
    deployment.start_nodes("a3")
    sleep(2)
    command = "cluster recover --lost-nodes 127.0.1.1,127.0.1.2 --wait 40s"
    deployment.show(command + " --dry-run", 6)
    deployment.show(command + " --force", 6)
    deployment.start_nodes("a1 a2", is_wiped=True)
    deployment.wait_until_healthy()
    deployment.check_history(True, is_standby_loss_allowed=True)


def run_member_restart_in_lost_interval(deployment: Deployment) -> None:
    deployment.set_up_standby()
    sleep(12)  # The cluster stores the cursors that end the first snapshots.
    deployment.set_link("cut")
    deployment.send_signal("archive-safe archive")
    for name in ("archive-safe", "archive"):
        deployment.spawn(name, deployment.consumers[name], deployment.client_environment)
    sleep(8)
    deployment.send_signal(A)
    recover_site(deployment, "a")
    deployment.check_history(True)


def run_lag_after_restart(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.set_link("cut")
    sleep(15)
    for name in A.split() + B.split():
        deployment.send_signal(name, SIGTERM)
        deployment.start_nodes(name)
        sleep(3)
        for subnet in (1, 2):
            deployment.log(str([line for line in deployment.run(f"status --endpoints 127.0.{subnet}.1:7400", is_quiet=True).stdout.splitlines() if line.startswith("Sites")]))


def run_removed_standby_returns(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.set_link("cut")
    sleep(4)
    deployment.show("cluster set --standby-site= --force")
    sleep(3)
    deployment.set_link("up")
    sleep(4)
    deployment.show("cluster set --standby-site b")
    deployment.wait_until_healthy()
    for command in ("drain 127.0.2.1", "drain 127.0.2.2", "drain 127.0.2.3"):
        deployment.show(f"node {command} --wait 10s")
    deployment.show("node safe-to-stop 127.0.2.3")
    deployment.show("cluster switchover --to b --wait 5s")
    deployment.show("status", 24)
    deployment.set_link("cut")
    sleep(3)
    deployment.send_signal(A)
    recover_site(deployment, "a")
    deployment.show("status", 24)
    deployment.check_history(True)


def run_late_recovery_tls(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.set_link("cut")
    sleep(2)
    deployment.send_signal(A)
    sleep(660)
    deployment.list_exited()
    recover_site(deployment, "a")
    sleep(5)
    deployment.check_history(True)


def run_switchover_with_dead_node(deployment: Deployment, delay: str) -> None:
    deployment.set_up_standby()
    if float(delay) < 0:
        deployment.send_signal("a3")
        sleep(-float(delay))
    command = deployment.start_command("cluster switchover --to b --wait 30s")
    if float(delay) >= 0:
        sleep(float(delay))
        deployment.send_signal("a3")
    deployment.wait_for_command(command)
    sleep(4)
    deployment.show("status", 24)
    deployment.send_signal(B)
    deployment.start_nodes("a3")
    sleep(2)
    recover_site(deployment, "b")
    deployment.check_history(True)


def run_stale_survivor(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.send_signal("a3")
    sleep(1.5)
    deployment.send_signal(f"a1 a2 {B}")
    deployment.start_nodes("a3")
    sleep(2)
    deployment.show("cluster recover --lost-site b --lost-nodes 127.0.1.1,127.0.1.2 --force --wait 40s --endpoints 127.0.1.3:7400", 6)
    deployment.start_nodes("a1 a2", is_wiped=True)
    deployment.wait_until_healthy()
    deployment.check_history(True, is_standby_loss_allowed=True)


def run_old_site_returns_after_removal(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.set_link("cut")
    sleep(4)
    recover_site(deployment, "b")
    deployment.send_signal(A)
    recover_site(deployment, "a")
    deployment.set_link("up")
    deployment.start_nodes(A)
    sleep(10)
    deployment.list_exited()
    for _ in range(4):
        deployment.show("status", 8)
    deployment.show("put returned 1 --endpoints 127.0.1.1:7400")
    deployment.show("get returned --endpoints 127.0.2.1:7400")
    deployment.send_signal(A)
    deployment.check_history(True, is_standby_loss_allowed=True)


def run_partial_first_copy(deployment: Deployment, delay: str) -> None:
    import_records(deployment, 20000)
    deployment.start_consumers()
    sleep(3)
    deployment.show("cluster set --standby-site b")
    sleep(float(delay))
    deployment.send_signal("b2", SIGSTOP)
    sleep(4)
    deployment.set_link("cut")
    deployment.send_signal("b2", SIGCONT)
    sleep(2)
    deployment.show("status", 16)
    deployment.send_signal(A)
    deployment.show(RECOVER_A + " --force", 24)
    deployment.show(RECOVER_A + " --force --empty-lost-shards", 24)
    deployment.wait_until_healthy(30)
    deployment.log(f"surviving bulk records: {deployment.run('scan bulk/ --count', is_quiet=True).stdout}")
    deployment.check_history(True, is_standby_loss_allowed=True)


def run_link_under_load(deployment: Deployment) -> None:
    deployment.run("cluster set --standby-site b")
    deployment.wait_until_healthy()
    for state in ("up", "cut", "slow") * 3:
        deployment.set_link(state)
        import_records(deployment, 200000)
        deployment.set_link("up")
        deployment.wait_until_healthy()
    deployment.check_history(False)


def run_exclusive_members(deployment: Deployment) -> None:
    deployment.set_up_standby()
    deployment.show("cluster set --retention 30s --force")
    command = "rootdiff follow --group exclusive --fenced-sink=false --standby-only --member"
    for member in ("m1", "m2"):
        deployment.spawn(member, f"{command} {member}".split(), deployment.client_environment)
    sleep(14)
    deployment.set_link("cut")
    deployment.send_signal("m1")
    deployment.spawn("m1", f"{command} m1".split(), deployment.client_environment)
    deployment.spawn("m3", f"{command} m3".split(), deployment.client_environment)
    sleep(10)
    deployment.send_signal(A)
    recover_site(deployment, "a")
    deployment.check_history(True)
    roots = deployment.run("export final.jsonl -o json", is_quiet=True).stdout
    open("roots.json", "w").write(roots)
    deployment.show("verify m1.out m2.out m3.out --roots roots.json")


if __name__ == "__main__":
    subprocess.run("ip link set lo up".split(), check=True)
    deployment = Deployment("-".join(sys.argv[1:]), has_tls=sys.argv[1].endswith("_tls"))
    try:
        globals()["run_" + sys.argv[1]](deployment, *sys.argv[2:])
    finally:
        deployment.stop_processes()
