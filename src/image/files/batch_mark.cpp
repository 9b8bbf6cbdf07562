#include "image/files/batch_mark.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "os/files/files.hpp"

namespace polder::image {
namespace {

constexpr const char* kExtension = ".batch";

std::optional<Receipt> receipt_in(const std::string& path) try {
  return decode<Receipt>(read_at(open_unseen(path), sizeof(std::uint64_t), status_of(path).size));
} catch (const Malformed&) {
  return std::nullopt;
}

}  // namespace

BatchMark::BatchMark(ObservedLog& log, UndoLog& undo) {
  const std::uint64_t notes = undo.open_notes();
  const auto [first_notes, number] =
      log.get(ObservedLog::Topic::kHost, [&] { return std::pair(notes, draw_identity()); });
  if (notes != 0 && notes == first_notes) path_ = undo.own_path() + kExtension;
  name_ = encode(number).header;
}

bool BatchMark::may_have_begun() const {
  return path_.empty() || read_at(open_unseen(path_), 0, name_.size()) == name_;
}

std::optional<Receipt> BatchMark::receipt() const {
  return may_have_begun() ? receipt_in(path_) : std::nullopt;
}

Landings BatchMark::landings_of_others() const {
  Landings all;
  if (path_.empty()) return all;
  for (const std::filesystem::path& path : list_directory(folder_of(path_))) {
    if (path.extension() != kExtension || path == path_) continue;
    ::flock(open_unseen(path).get(), LOCK_SH);
    if (std::optional<Receipt> receipt = receipt_in(path)) all.merge(receipt->landings);
  }
  return all;
}

Descriptor BatchMark::note_beginning() const {
  if (path_.empty()) return {};
  const std::string failure = "cannot write " + path_;
  Descriptor file(checked(::open(path_.c_str(), O_WRONLY | O_CREAT, 0600), failure));
  ::flock(file.get(), LOCK_EX | LOCK_NB);  // a frozen predecessor may hold it
  checked(::ftruncate(file.get(), std::ssize(name_)), failure);
  checked(write_at(file, 0, name_), failure);
  checked(::fdatasync(file.get()), failure);
  return file;
}

void BatchMark::note_end(const Receipt& receipt) const {
  if (path_.empty()) return;
  const Descriptor file(::open(path_.c_str(), O_WRONLY));
  checked(write_at(file, name_.size(), encode(receipt).header), "cannot write " + path_);
}

}  // namespace polder::image
