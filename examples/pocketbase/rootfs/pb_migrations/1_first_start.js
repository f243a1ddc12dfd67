migrate((app) => {
  const superuser = new Record(app.findCollectionByNameOrId("_superusers"))
  superuser.set("email", $os.getenv("ADMIN_EMAIL"))
  superuser.set("password", $os.getenv("ADMIN_PASSWORD"))
  app.save(superuser)

  // The request log is a database beside the data, which every read would change.
  const settings = app.settings()
  settings.logs.maxDays = Number($os.getenv("LOG_DAYS"))
  app.save(settings)
})
