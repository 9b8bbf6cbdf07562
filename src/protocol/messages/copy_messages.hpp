// What machines say to each other to copy saves and publications.
#pragma once

#include <string>

#include "model/bytes.hpp"
#include "model/position.hpp"

namespace polder {

// The name of a thing that is copied. Things of one name are interchangeable, whoever made them.
struct Item {
  enum class Kind : std::uint8_t { kImage, kPublication, kFormerImage };

  Kind kind{};
  Seat seat{};
  Level level{};
  std::uint64_t number = 0;  // an image's superstep, a publication's round, or a former seat

  static Item image(Seat seat, SavePoint point) {
    return {Kind::kImage, seat, point.level, index(point.superstep)};
  }
  // Of the save that a resume on another number of machines starts from. `heir` gets its first
  // rank.
  static Item former_image(Seat former, Seat heir) {
    return {Kind::kFormerImage, heir, kJobLevel, index(former)};
  }
  static Item publication(Seat seat, Level level, Round round) {
    return {Kind::kPublication, seat, level, index(round)};
  }

  auto operator<=>(const Item&) const = default;
  POLDER_FIELDS(kind, seat, level, number)
};

struct WantImage {
  Item item;
  POLDER_FIELDS(item)
};

// The answer while its file is being read, which may take minutes.
struct ReadingImage {
  Item item;
  POLDER_FIELDS(item)
};

// To a spare that will be given this image's seat, if its occupant stays silent.
struct Forewarning {
  Item item;
  Member holder;
  POLDER_FIELDS(item, holder)
};

// A frame without its attachments. The receiver fetches those that it does not have already.
struct Offer {
  Item item;
  std::string header;
  std::vector<Digest> digests;
  POLDER_FIELDS(item, header, digests)
};

// One without digests only shows that an offer has come, or asks for a marker. That travels behind
// the pieces of all earlier fetches, so what has not come by then was lost.
struct Fetch {
  Item item;
  std::vector<Digest> digests;
  bool is_awaited = false;  // or else the pieces are only to be held
  std::uint64_t marker = 0;
  POLDER_FIELDS(item, digests, is_awaited, marker)
};

struct Pieces {
  Item item;
  std::vector<std::pair<Digest, Piece>> pieces;
  bool is_awaited = false;  // these two as the Fetch said
  std::uint64_t marker = 0;
  POLDER_FIELDS(item, pieces, is_awaited, marker)
};

// The partner holds this publication.
struct Mirrored {
  Item item;
  POLDER_FIELDS(item)
};

}  // namespace polder
