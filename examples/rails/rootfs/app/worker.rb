require_relative "app"

signature = File.read("/etc/notes/signature.txt").strip
loop do
  Note.where(signed: nil).each do |note|
    note.update_column(:signed, "#{File.read(note.path, encoding: "UTF-8").scrub} #{signature}")
  end
  sleep 0.2
end
