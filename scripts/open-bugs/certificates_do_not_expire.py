"""The certificates that a cluster makes for itself are valid for over a century. Needs openssl.

Control: the same check of a certificate that openssl makes for a year.
"""

from lib.operators import *

CENTURY = 100 * 365 * 86400
folder = scratch("certificates")
if CONTROL:
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=control -days 365 -keyout key.pem -out control.pem"
    subprocess.run(make.split(), cwd=folder, check=True, capture_output=True)
else:
    subprocess.run([SILT, "secrets", "init", "--host", "localhost", folder + "/secrets"], check=True)
text = "".join(open(f"{top}/{name}").read() for top, _, names in os.walk(folder) for name in names)
found = set(re.findall(r"(?s)-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", text))
found or unreached("there is no certificate")
check = ["openssl", "x509", "-noout", "-checkend", str(CENTURY)]
answers = [subprocess.run(check, input=it, text=True, capture_output=True).stdout for it in found]
all("expire" in it for it in answers) or unreached("openssl cannot read a certificate")
lasting = sum("will not expire" in it for it in answers)
verdict(lasting, f"{lasting} of {len(found)} certificates are still valid in a century")
