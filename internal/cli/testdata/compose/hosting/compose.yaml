services:
  web:
    image: louislam/uptime-kuma:1
    ports: ["3001:3001"]
    volumes:
      - /srv/shop.example.com:/app/data
      - media:/app/uploads
      - public:/app/public/media
    depends_on: [db]
  db:
    image: postgres:16
    volumes:
      - /srv/postgres-16.4:/var/lib/postgresql/data
  importer:
    image: redis:7
    volumes:
      - /srv/inbox.example.com:/inbox
