#!/bin/sh
# Usage: issue-certificate.sh DIRECTORY DIGEST
# Plays an operator's authority: makes a new one, and a server certificate signed with DIGEST.
set -eu
cd "$1"
new='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2'
$new -subj "/CN=Authority for $2" -keyout authority.key -out authority.pem
$new -subj /CN=db.example.com -keyout server.key -out server.pem "-$2" \
  -CA authority.pem -CAkey authority.key -addext basicConstraints=CA:FALSE \
  -addext 'subjectAltName=DNS:db.example.com,DNS:*.db.example.com'
