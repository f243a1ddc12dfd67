require_relative "app"

FileUtils.mkdir_p("/data/uploads")
ActiveRecord::Base.connection.create_table(:notes, if_not_exists: true) do |table|
  table.string :upload
  table.text :signed
end
