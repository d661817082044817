"""For 23 timeouts (AWS_TIMEOUT is 2 s here, so 11.5 minutes by default) S3 takes large puts and never answers them.
Then it serves every new request. Expected: an upload within a few timeouts. In the control the outage is short.
"""

from lib.swallowing_proxy import *

s3, lost, end = S3(), [], None


def fault(length):
    if end is not None and (not lost or time.time() < lost[0] + end):
        say("lost a put of", length)
        lost.append(time.time())
        return "swallow"


proxy(s3, fault)
os.environ["AWS_TIMEOUT"] = "2s"
c = Small("--pageservers", 1, object_store=S3.URL)
sql(c.tenant("t"), "create table big as select sha512(int8send(n)) from generate_series(1, 40000) n")
end = 1 if CONTROL else 46
until(lambda: c.do("t/main", "upload", timeout=5) or True, 200)
late = time.time() - (lost or unreached("no large put came"))[0] - end
say(f"uploaded {late:.0f} s after the outage")
verdict(late > 30, f"the upload came {late / 2:.0f} timeouts after the outage")
