# Takes notes, and leaves each in a file for the worker to sign.
require "rails"
require "action_controller/railtie"
require "active_record"

ActiveRecord::Base.establish_connection(adapter: "sqlite3", database: "/data/notes.sqlite3", timeout: 5000)

class Note < ActiveRecord::Base
  def path = "/data/uploads/#{upload}"
end

class NotesController < ActionController::API
  around_action { |_, action| ActiveRecord::Base.connection_pool.with_connection { action.call } }

  def create
    note = Note.new(upload: SecureRandom.hex)
    File.binwrite(note.path, request.raw_post)
    note.save!
    render plain: note.id.to_s, status: :created
  end

  def show
    note = Note.find_by(id: params[:id])
    return head :not_found unless note

    render plain: note.signed, status: note.signed ? :ok : :accepted
  end
end

class Notes < Rails::Application
  config.root = __dir__
  config.api_only = true
  config.eager_load = false
  config.logger = Logger.new($stdout)
  config.log_level = :warn
  config.secret_key_base = SecureRandom.hex # it signs no cookies
end

Notes.initialize!
Notes.routes.draw { resources :notes, only: %i[create show] }
