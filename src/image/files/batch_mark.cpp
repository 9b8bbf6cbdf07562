#include "image/files/batch_mark.hpp"

#include <fcntl.h>

namespace polder::image {

BatchMark::BatchMark(ObservedLog& log, UndoLog& undo) {
  const std::uint64_t notes = undo.open_notes();
  const auto [first_notes, number] =
      log.get(ObservedLog::Topic::kHost, [&] { return std::pair(notes, draw_identity()); });
  if (notes != 0 && notes == first_notes) path_ = undo.own_path() + ".batch";
  name_ = encode(number).header;
}

bool BatchMark::may_have_begun() const {
  return path_.empty() || read_at(open_unseen(path_), 0, name_.size()) == name_;
}

std::optional<Receipt> BatchMark::receipt() const try {
  if (!may_have_begun()) return std::nullopt;
  return decode<Receipt>(read_at(open_unseen(path_), name_.size(), status_of(path_).size));
} catch (const Malformed&) {
  return std::nullopt;
}

void BatchMark::note_beginning() const {
  if (path_.empty()) return;
  const std::string failure = "cannot write " + path_;
  const Descriptor file(checked(::open(path_.c_str(), O_WRONLY | O_CREAT, 0600), failure));
  checked(::ftruncate(file.get(), std::ssize(name_)), failure);
  checked(write_at(file, 0, name_), failure);
  checked(::fdatasync(file.get()), failure);
}

void BatchMark::note_end(const Receipt& receipt) const {
  if (path_.empty()) return;
  const Descriptor file(::open(path_.c_str(), O_WRONLY));
  checked(write_at(file, name_.size(), encode(receipt).header), "cannot write " + path_);
}

}  // namespace polder::image
