"""An import takes the `postgresql.conf` in a stopped server's directory, though the server read another.

Control: the import is given `--config-file`.
"""

from lib.copies import *

source, c = Stock(17), Cluster()
source.stop()
configuration = source.dir + "/postgresql.conf"
with open(configuration, "w") as file:
    file.write(f"data_directory = '{source.data}'\nhba_file = '{source.data}/pg_hba.conf'\ntimezone = 'Asia/Tokyo'\n")
    file.write(f"port = {source.port}\nlisten_addresses = '127.0.0.1'\nunix_socket_directories = ''\n")
ids = dict(user=source.user.pw_uid) if os.getuid() == 0 else {}
server = subprocess.Popen([source.bin + "/postgres"], env={"PGDATA": source.dir}, cwd=source.dir, **ids)
atexit.register(server.kill)
while not attempt(sql, source.url(), "SELECT")[0]:
    server.poll() is None or unreached("the source does not start")
expected = sql(source.url(), "SHOW timezone")
server.send_signal(signal.SIGINT)
server.wait()
c.cli("tenant", "import", "shop", "--from", source.data, *["--config-file", configuration] * CONTROL)
found = sql(c.url("shop/main"), "SHOW timezone")
verdict(found != expected, f"the time zone is {found}, and was {expected}")
