#include "agent/disk/disk.hpp"

#include <asio/post.hpp>

#include "agent/disk/stored_form.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kRecordGrowthBytes = 4096;

}  // namespace

Disk::Disk(asio::io_context& loop, fs::path directory, Allocator& allocator,
           std::function<void(Input)> on_input, std::optional<Archive> archive)
    : loop_(loop),
      directory_(std::move(directory)),
      saves_(directory_),
      allocator_(allocator),
      on_input_(std::move(on_input)),
      archive_(std::move(archive)),
      reserve_(directory_ / kReserveFile) {
  try {
    create_directories_durably(saves_.path());
    saves_.remove_drafts();
  } catch (const std::system_error&) {
    failure_to_open_ = std::current_exception();
  }
}

void Disk::offer_to(Volunteer& self) const {
  if (failure_to_open_) std::rethrow_exception(failure_to_open_);
  RecordReading reading = read_record(directory_);
  SaveListing listing = saves_.verified_files();
  self.record = std::move(reading.record);
  self.lost_record = std::move(reading.loss);
  self.files = std::move(listing.files);
  self.unread_file = std::move(listing.unread);
}

// On the disk's thread, since it may be for this disk that the machine was replaced.
void Disk::set_files_aside() {
  enqueue([this] { set_aside_ = saves_.labelled_files().files; });
}

void Disk::offer_archive_to(Volunteer& self) {
  if (!archive_) return;
  claim_.emplace(archive_->directory());
  self.archived.is_in_use = archive_->is_in_use();
  archive_->offer_to(self);
}

void Disk::claim_archive(std::function<void(bool)> on_answer) {
  enqueue([this, on_answer = std::move(on_answer)] {
    watch_.turn_to_archive();
    asio::post(loop_, std::bind_front(on_answer, claim_.value().try_take()));
  });
}

void Disk::finish() {
  thread_.finish();
  reserve_.release();
  if (archive_) archive_->release();
  claim_.reset();
}

void Disk::perform(effect::WriteFile effect) {
  enqueue([this, effect = std::move(effect)] {
    std::erase(set_aside_, effect.file);
    try {
      gauge_.time(effect.image.header.size() + size_of(effect.image.attachments),
                  [&] { write_save_file(saves_.path_of(effect.file), effect.file, effect.image); });
    } catch (const std::runtime_error& error) {
      failure_to_save_ = error.what();
      throw;
    }
    if (archive_) watched_archive().keep(effect.file, effect.image);
    answer(input::FileWritten{effect.file});
  });
}

void Disk::perform(effect::ReadFile effect) {
  enqueue([this, file = std::move(effect.file), in_place = effect.in_place] {
    input::FileRead read{file, if_sound([&] {
                           return in_place ? saves_.map(file) : saves_.read(file, allocator_);
                         })};
    try {
      if (!read.image && archive_) read.image = watched_archive().read(file, allocator_);
    } catch (const std::system_error& error) {
      read.complaint = error.what();
    }
    answer(std::move(read));
  });
}

void Disk::perform(effect::DeleteFile effect) {
  enqueue([this, file = std::move(effect.file)] { fs::remove(saves_.path_of(file)); });
}

void Disk::perform(effect::WriteRecord effect, RecordGuard guard) {
  if (wanted_) {
    effect.record.printed = std::max(effect.record.printed, wanted_->printed);
    effect.record.last_line = std::max(effect.record.last_line, wanted_->last_line);
  }
  wanted_ = effect.record;
  guard_ = guard;
  enqueue([this, record = std::move(effect.record), guard = std::move(guard)] {
    guard.everywhere(record);
    gauge_.time(0, [&] { write_record(record); });
    guard.once_synced(record);
    const auto on_loss = [this](std::string reason) {
      answer(input::DiskFailed{std::move(reason), true});
    };
    std::string shortfall = archive_ ? watched_archive().follow(record, saves_, on_loss) : "";
    std::erase_if(set_aside_, [&](const SaveFile& file) {
      return file.job == record.job && job_superstep(file.save) < record.job_save &&
             fs::remove(saves_.path_of(file));
    });
    answer(input::RecordWritten{record, std::move(shortfall)});
  });
}

void Disk::perform(effect::Spill effect) {
  enqueue([this, effect = std::move(effect)] {
    answer(input::Spilled{effect.seat, effect.pieces, copy_to_disk(saves_.path(), effect.pieces)});
  });
}

// If the guard fails, a job that has finished is over all the same, but may be run again. Of the
// lines, only this machine's own are known to have had their inputs logged.
DiskRecord Disk::last_record(Round printed) {
  DiskRecord last = *wanted_;
  try {
    guard_.on_this_disk(last);
  } catch (const std::system_error&) {
    if (last.finished) last.fingerprint.clear();
    last.printed = record_ ? record_->printed : Round{};
  }
  last.printed = std::max(last.printed, printed);
  last.last_line = std::max(last.last_line, printed);
  return last;
}

void Disk::note_printed(Round round) {
  if (!wanted_) return;
  const std::scoped_lock lock(recording_);
  const DiskRecord last = last_record(round);
  try {
    if (record_ != last) write_record_file(directory_ / kRecordFile, last, &reserve_);
    is_closed_ = true;
  } catch (const std::system_error&) {
    return;  // and so a resume repeats some lines
  }
}

void Disk::perform(effect::TryDisk /*effect*/) {
  enqueue([this] {
    call_on_storage(directory_);
    if (archive_) call_on_storage(watched_archive().directory());
  });
}

void Disk::write_record(const DiskRecord& record) {
  const std::scoped_lock lock(recording_);
  if (is_closed_) return;
  write_record_file(directory_ / kRecordFile, record);
  record_ = record;
  reserve_.hold(fs::file_size(directory_ / kRecordFile) + kRecordGrowthBytes);
}

Archive& Disk::watched_archive() {
  watch_.turn_to_archive();
  return archive_.value();
}

void Disk::enqueue(std::function<void()> task) {
  thread_.add([this, task = std::move(task)] {
    watch_.begin();
    try {
      task();
    } catch (const std::runtime_error& error) {
      answer(input::DiskFailed{error.what(), watch_.is_in_archive()});
    }
    watch_.end();
  });
}

void Disk::answer(Input input) {
  asio::post(loop_, [this, input = std::move(input)]() mutable { on_input_(std::move(input)); });
}

}  // namespace polder
