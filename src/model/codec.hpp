// Turns values into frames and back, through cereal. Decoding trusts nothing: it throws Malformed.
#pragma once

#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/set.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>
#include <string_view>

#include "model/errors.hpp"
#include "model/frame.hpp"
#include "model/snapshot.hpp"

namespace polder {

class Encoder : public cereal::OutputArchive<Encoder, cereal::AllowEmptyClassElision> {
 public:
  Encoder() : OutputArchive(this) {}
  void write(const void* data, std::size_t size) {
    frame.header.append(static_cast<const char*>(data), size);
  }

  Frame frame;
};

class Decoder : public cereal::InputArchive<Decoder, cereal::AllowEmptyClassElision> {
 public:
  Decoder(std::string_view header, std::span<const Piece> attachments)
      : InputArchive(this), header_(header), attachments_(attachments) {}

  void require(std::size_t size) const {
    if (size > header_.size()) throw Malformed("a frame ends early");
  }
  void read(void* data, std::size_t size) {
    require(size);
    header_.copy(static_cast<char*>(data), size);
    header_.remove_prefix(size);
  }
  Piece next_attachment() {
    if (attachments_.empty()) throw Malformed("a frame lacks an attachment");
    Piece piece = attachments_.front();
    attachments_ = attachments_.subspan(1);
    return piece;
  }
  bool at_end() const { return header_.empty() && attachments_.empty(); }

 private:
  std::string_view header_;
  std::span<const Piece> attachments_;
};

template <class T>
requires std::is_arithmetic_v<T>
void save(Encoder& out, const T& value) { out.write(&value, sizeof value); }

template <class T>
requires std::is_arithmetic_v<T>
void load(Decoder& in, T& value) {
  std::conditional_t<std::is_same_v<T, bool>, std::uint8_t, T> raw{};
  in.read(&raw, sizeof raw);
  value = raw;
}

template <class T>
void save(Encoder& out, const cereal::BinaryData<T>& run) {
  out.write(run.data, run.size);
}

template <class T>
void load(Decoder& in, cereal::BinaryData<T>& run) {
  in.read(run.data, run.size);
}

template <class T>
void save(Encoder& out, const cereal::SizeTag<T>& tag) {
  out(static_cast<std::uint32_t>(tag.size));
}

template <class T>
void load(Decoder& in, cereal::SizeTag<T>& tag) {
  std::uint32_t size = 0;
  in(size);
  in.require(size);  // every element takes a byte or more, so this bounds what is allocated
  tag.size = size;
}

template <class Archive, class T>
requires std::is_same_v<Archive, Encoder> || std::is_same_v<Archive, Decoder>
void serialize(Archive& archive, cereal::NameValuePair<T>& pair) { archive(pair.value); }

// As any other vector, but in one go, since a gather has a span for each cell.
inline void save(Encoder& out, const std::vector<ByteSpan>& spans) {
  out(cereal::make_size_tag(spans.size()));
  if (!spans.empty()) out.write(spans.data(), std::span(spans).size_bytes());
}

inline void load(Decoder& in, std::vector<ByteSpan>& spans) {
  cereal::size_type count = 0;
  in(cereal::make_size_tag(count));
  in.require(count * sizeof(ByteSpan));
  spans.resize(count);
  in.read(spans.data(), std::span(spans).size_bytes());
}

inline void save(Encoder& out, const Piece& piece) {
  out(static_cast<std::uint32_t>(piece->size()));
  if (piece->size() >= kMinAttachedBytes) {
    out.frame.attachments.push_back(piece);
  } else {
    out.write(piece->bytes().data(), piece->size());
  }
}

inline void load(Decoder& in, Piece& piece) {
  std::uint32_t size = 0;
  in(size);
  if (size >= kMinAttachedBytes) {
    piece = in.next_attachment();
    if (piece->size() != size) throw Malformed("an attachment has the wrong size");
  } else {
    const auto buffer = heap().allocate(size);
    in.read(buffer->bytes().data(), size);
    piece = buffer;
  }
}

template <class T>
Frame encode(const T& value) {
  Encoder out;
  out(value);
  return std::move(out.frame);
}

template <class T>
T decode(std::string_view header, std::span<const Piece> attachments = {}) {
  Decoder in(header, attachments);
  T value{};
  try {
    in(value);
  } catch (const cereal::Exception& error) {
    throw Malformed(error.what());
  }
  if (!in.at_end()) throw Malformed("a frame has bytes left over");
  return value;
}

template <class T>
T decode(const Frame& frame) {
  return decode<T>(frame.header, frame.attachments);
}

}  // namespace polder

CEREAL_SETUP_ARCHIVE_TRAITS(polder::Decoder, polder::Encoder)
