packages: [python3-django, gunicorn, python3-whitenoise, libjs-jquery]
run: |
  mkdir -p /app /data && cd /app && django-admin startproject shop .
  cat >> shop/settings.py <<END
  DEBUG = False
  ALLOWED_HOSTS = ['*']
  SECURE_PROXY_SSL_HEADER = ('HTTP_X_FORWARDED_PROTO', 'https')
  DATABASES['default']['NAME'] = '/data/db.sqlite3'
  DATABASES['default']['OPTIONS'] = {'timeout': 20}
  MIDDLEWARE.insert(1, 'whitenoise.middleware.WhiteNoiseMiddleware')
  STATIC_ROOT = '/app/static'
  WHITENOISE_MAX_AGE = 31536000
  END
  python3 manage.py collectstatic --noinput >/dev/null
  echo "INSTALLED_APPS.append('chores')" >> shop/settings.py # from rootfs/, which is added last
  python3 -m compileall -q /app
command: [/start]
ports: [8000/tcp]
volumes: [/data]
