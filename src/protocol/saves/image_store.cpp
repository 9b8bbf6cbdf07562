#include "protocol/saves/image_store.hpp"

#include <algorithm>
#include <ranges>

#include "model/codec.hpp"
#include "protocol/saves/former_seats.hpp"

namespace polder {
namespace {

constexpr Duration kLoan = 2s;

// So many take a few hundredths of a second, for which the machine is silent.
constexpr std::size_t kWokenAtOnce = 128;

// Returns whether all are awake.
bool wake_some(const Blob& pieces) {
  std::size_t woken = 0;
  for (const Piece& piece : pieces) {
    if (!piece->is_dormant()) continue;
    if (woken++ == kWokenAtOnce) return false;
    std::ignore = piece->bytes();
  }
  return true;
}

}  // namespace

ImageStore::ImageStore(Context& context, Copier& copier, std::optional<Pod> pod,
                       const std::vector<SaveFile>& files)
    : context_(context), copier_(copier), pod_(pod), files_(context, pod.has_value(), files) {
  if (!pod) return;
  base_ = context.directory.origin(*pod).position;
  files_.note_archived(*pod);
  note_new_view();
}

void ImageStore::note_new_view() {
  const Roster& roster = *context_.roster;
  memory_duties_.clear();
  file_duties_.clear();
  for (auto& [item, held] : images_) {
    held.is_withheld = held.is_withheld && delivering_.contains(held.save.point) &&
                       roster.occupant(item.seat).id == context_.self.id;
  }
  for (const Pod pod : std::set{*pod_, roster.previous(*pod_)}) {
    for (const Seat seat : context_.seating.seats(pod)) {
      if (includes(roster.holders(seat), context_.self.id)) memory_duties_.push_back(seat);
      if (includes(roster.file_holders(seat), context_.self.id)) file_duties_.push_back(seat);
    }
  }
  std::ranges::stable_partition(file_duties_, [&](Seat seat) { return is_third(seat); });
}

void ImageStore::hold(const Item& item, Save save, Frame frame) {
  copier_.remember(frame);
  images_.try_emplace(item, Held{std::move(save), std::move(frame)});
  searches_.erase(item);
  context_.stirred = true;
}

void ImageStore::keep(Seat seat, const Image& image) {
  const Item item = Item::image(seat, image.save.point);
  const bool is_new = !holds(item);
  hold(item, image.save, encode(image));
  if (!context_.settings.delivers_results) return offer_to_holders(item);
  images_.at(item).is_withheld = is_new;
  const auto is_yet_to_save = [&](Seat other) {
    return context_.roster->occupant(other).id == context_.self.id &&
           !holds(Item::image(other, image.save.point));
  };
  if (std::ranges::any_of(memory_duties_, is_yet_to_save)) return;
  delivering_.insert(image.save.point);
  context_.emit(effect::DeliverResults{image.save});
}

void ImageStore::release(SavePoint point) {
  delivering_.erase(point);
  for (auto& [item, held] : images_) {
    if (held.save.point == point && std::exchange(held.is_withheld, false)) offer_to_holders(item);
  }
}

void ImageStore::offer_to_holders(const Item& item) {
  for (const Member& holder : context_.roster->holders(item.seat)) {
    if (holder.id != context_.self.id) serve(holder, item);
  }
}

void ImageStore::expect(const Item& item, MachineId from) {
  if (item.kind != Item::Kind::kImage || is_third(item.seat) || holds(item) ||
      context_.roster->occupant(item.seat).id != from) {
    return;
  }
  const Level level = item.level == kDetached ? kJobLevel : item.level;
  if (Superstep{item.number} <= base_[level].superstep) return;
  searches_[item] = {.is_only_repair = false, .renewed = context_.now};
}

std::optional<Image> ImageStore::image(const Item& item) const {
  return holds(item) ? std::optional(decode<Image>(images_.at(item).frame)) : std::nullopt;
}

void ImageStore::keep(const Item& item, Frame frame) {
  Save save = decode<Image>(frame).save;
  hold(item, std::move(save), std::move(frame));
}

std::optional<Image> ImageStore::fetch(Seat seat, const Save& save,
                                       const Orders::Standing& orders) {
  if (save.point.superstep == Superstep{}) return Image{save};  // the program's start
  const Item item = Item::image(seat, save.point);
  if (const auto held = images_.find(item); held != images_.end()) {
    const Frame& frame = held->second.frame;
    if (wake_some(frame.attachments)) return decode<Image>(frame);
    woken_ = context_.now;
    return std::nullopt;
  }
  seek(item, orders);
  return std::nullopt;
}

bool ImageStore::is_fetching() const {
  return !copier_.is_idle() || woken_ == context_.now || files_.is_reading() ||
         (promised_ && context_.now - *promised_ < kLoan);
}

void ImageStore::note_reading(const Item& item) {
  if (is_seeking(item)) promised_ = context_.now;
}

bool ImageStore::is_seeking(const Item& item) const {
  const auto search = searches_.find(item);
  return search != searches_.end() && !waits_its_turn(item, search->second);
}

// Other saves go on meanwhile, so a job save's lost files pass through memory one at a time.
bool ImageStore::waits_its_turn(const Item& item, const ImageSearch& search) const {
  const Superstep line = context_.decisions.job_save;
  return search.is_only_repair && std::ranges::any_of(file_duties_, [&](Seat seat) {
           const Item other = file_item(context_, seat, line);
           return other != item && !has_synced(seat, line) &&
                  (copier_.is_receiving(other) || images_.contains(other) || files_.find(other));
         });
}

void ImageStore::seek(const Item& item, const Orders::Standing& orders, bool is_repair) {
  ImageSearch& search = searches_[item];
  search.is_only_repair = search.is_only_repair && is_repair;
  search.renewed = context_.now;
  if (files_.is_synced(item)) {
    read(item);
    // The disk may hang, and until the image is here no former member can return as a spare.
    if (is_stranded(context_, context_.roster->view(*pod_)) && !copier_.is_receiving(item))
      search.ask(context_, item, orders);
  } else if (files_.is_archived(item)) {
    if (!waits_its_turn(item, search)) files_.read(item, false);
  } else if (!copier_.is_receiving(item) && !waits_its_turn(item, search) &&
             !regroup(item, orders)) {
    search.ask(context_, item, orders);
  }
}

// Returns whether it has made the image. Other machines get that from the occupant.
bool ImageStore::regroup(const Item& item, const Orders::Standing& orders) {
  const std::set<Item> parts = former_parts(context_, item);
  if (parts.empty() || context_.roster->occupant(item.seat).id != context_.self.id) return false;
  for (const Item& part : parts) holds(part) ? renew_loan(part) : seek(part, orders);
  if (!std::ranges::all_of(parts, std::bind_front(&ImageStore::holds, this))) return false;

  Image whole{context_.directory.origin(*pod_)};
  for (const Item& part : parts) take_ranks(*image(part), context_.seating.ranks(item.seat), whole);
  hold(item, whole.save, encode(whole));
  renew_loan(item);  // until it is written
  return true;
}

void ImageStore::renew_loan(const Item& item) {
  images_.at(item).lent_until = context_.now + kLoan;
}

// In place, if this machine will never start from it, nor count it as a copy in memory. A spare may
// yet be seated anywhere.
SaveFiles::Reading& ImageStore::read(const Item& item) {
  const Save& save = files_.find(item)->save;
  const bool is_only_lent = pod_ && (context_.seating.pod_of(item.seat) != pod_ ||
                                     (is_own_image(item) && context_.is_job_save(save, *pod_) &&
                                      save.position.ordinal() < base_.ordinal()));
  return files_.read(item, is_only_lent);
}

void ImageStore::serve(const Contact& asker, const Item& item) {
  if (const auto held = images_.find(item); held != images_.end()) {
    if (held->second.is_withheld) return;
    const Frame& frame = held->second.frame;
    if (held->second.is_in_place) {
      copier_.lend(asker, item, frame);
    } else {
      copier_.offer(asker, item, frame);
    }
    note_use(item);
  } else if (files_.is_synced(item)) {
    std::vector<Contact>& askers = read(item).askers;
    if (std::ranges::count(askers, asker.id, &Contact::id) == 0) return askers.push_back(asker);
    // A read from a disk that hangs never ends, and the asker would wait for as long.
    if (context_.disk_failure.empty()) context_.post.send(asker, ReadingImage{item});
  }
}

void ImageStore::note_use(const Item& item) {
  const auto held = images_.find(item);
  if (held != images_.end() && held->second.lent_until != Time{}) renew_loan(item);
}

// Others are asked next, unless no disk had the file as the run began.
void ImageStore::complain(const input::FileRead& read) {
  const auto& holders = context_.plan->origin_holders;
  const auto own = holders.find(read.file.seat);
  if (pod_ && own != holders.end() && own->second.empty() &&
      context_.roster->view(*pod_).number == ViewNumber{}) {
    context_.conclude(Outcome::kHalted, read.complaint);
  } else {
    context_.emit(effect::Note{"fault", read.complaint});
  }
}

void ImageStore::note_read(input::FileRead read) {
  if (!read.complaint.empty()) complain(read);
  const Item item = item_of(context_, read.file);
  const std::optional<SaveFiles::Reading> reading = files_.note_read(item, read.image.has_value());
  if (!reading) return;
  if (reading->in_place) {
    images_.try_emplace(
        item, Held{.save = read.file.save, .frame = std::move(*read.image), .is_in_place = true});
  } else {
    hold(item, read.file.save, std::move(*read.image));
  }
  renew_loan(item);
  for (const Contact& asker : reading->askers) serve(asker, item);
}

void ImageStore::copy_stock(const Orders::Standing& orders) {
  for (const Stock& stock : orders.stock) {
    // The orders may be older than the news that a line is on disks.
    if (!context_.must_keep(stock.save, orders.base)) continue;
    for (const Seat seat : memory_duties_) {
      const Item item = Item::image(seat, stock.save.point);
      if (!images_.contains(item)) seek(item, orders);
    }
  }
}

void ImageStore::store(Superstep line, const Orders::Standing& orders) {
  // Only then is a line sure to be complete, its output printed, and the save before out of memory.
  if (line == Superstep{} || line > context_.decisions.saved) return;
  // Third copies go to the disk first, because their memory is needed for the next save.
  const bool is_new = line > context_.decisions.job_save;
  bool lacks_third = false;
  for (const Seat seat : file_duties_) {
    const Item item = file_item(context_, seat, line);
    if (files_.find(item) || (is_new && lacks_third && !is_third(seat))) continue;
    if (const auto held = images_.find(item); held != images_.end()) {
      const Plan& plan = *context_.plan;
      const Save& save = held->second.save;
      const std::uint64_t run = line == plan.superstep ? plan.origin_run : plan.run;
      const bool observes = plan.observers.contains(context_.seating.pod_of(seat));
      files_.write({plan.job, seat, save, run, {}, !is_line(save) && !observes},
                   held->second.frame);
    } else {
      seek(item, orders, !is_new);
      lacks_third = lacks_third || is_third(seat);
    }
  }
}

std::optional<SaveFile> ImageStore::missing_fallback() const {
  for (const Seat seat : std::views::reverse(file_duties_)) {
    std::optional<SaveFile> file = fallback_file(context_, seat);
    if (file && !files_.is_synced(item_of(context_, *file))) return file;
  }
  return std::nullopt;
}

// Its files pass through memory one at a time. Third copies come last: they are fetched from the
// seat's own pod, which may first have to read the archive.
void ImageStore::store_fallback(const Orders::Standing& orders) {
  const std::optional<SaveFile> file = missing_fallback();
  if (!file) return;
  const Item item = item_of(context_, *file);
  if (files_.find(item)) return;
  holds(item) ? files_.write(*file, images_.at(item).frame) : seek(item, orders, true);
}

// A line that has not counted here may have counted elsewhere, and another pod then has nothing
// older. Its output may not be printed, so it is written as a save of the pod's own, with no log.
void ImageStore::write_own_saves(const Save& base, bool can_replay) {
  const Plan& plan = *context_.plan;
  for (const auto& [seat, save] : holdings(base)) {
    const Item item = Item::image(seat, save.point);
    const Frame& frame = images_.at(item).frame;
    const bool is_on_disk = files_.find(item) && files_.find(item)->run == plan.run &&
                            context_.is_job_save(save, *pod_);
    if (!is_line(save)) {
      files_.write({plan.job, seat, save, plan.run, {}, can_replay}, frame);
    } else if (!is_on_disk && !images_.contains(Item::image(seat, detached(save).point))) {
      auto image = decode<Image>(frame);
      image.save = detached(save);
      files_.write({plan.job, seat, image.save, plan.run, {}, can_replay}, encode(image));
    }
  }
}

bool ImageStore::is_own_image(const Item& item) const {
  return item.kind == Item::Kind::kImage && context_.seating.pod_of(item.seat) == pod_;
}

bool ImageStore::is_third(Seat seat) const { return std::ranges::count(memory_duties_, seat) == 0; }

bool ImageStore::has_synced(Seat seat, Superstep line) const {
  return line == Superstep{} || files_.is_synced(file_item(context_, seat, line));
}

bool ImageStore::has_stored(Superstep line) const {
  return std::ranges::all_of(file_duties_, [&](Seat seat) { return has_synced(seat, line); });
}

void ImageStore::follow(const Orders::Standing& orders) {
  base_ = orders.base.position;
  copy_stock(orders);
  const JobDecisions& decisions = context_.decisions;
  store(decisions.job_save, orders);
  store_fallback(orders);
  if (decisions.storing > decisions.job_save) store(decisions.storing, orders);
  drop_unneeded(orders);
}

void ImageStore::drop_torn(const Orders::Standing& orders, const std::set<Seat>& going_on) {
  copier_.abandon_if([&](const Item& item) {
    const auto is_of = [&](const Stock& stock) {
      return Item::image(item.seat, stock.save.point) == item;
    };
    return is_own_image(item) && std::ranges::none_of(orders.stock, is_of);
  });
  std::erase_if(images_, [&](const auto& entry) {
    const Save& save = entry.second.save;
    return is_own_image(entry.first) && !going_on.contains(entry.first.seat) &&
           ordinal(save) > ordinal(*orders.start) &&
           std::ranges::count(orders.stock, save, &Stock::save) == 0;
  });
}

void ImageStore::drop_unneeded(const Orders::Standing& orders) {
  std::erase_if(images_, [&](const auto& entry) {
    const auto& [item, held] = entry;
    const bool own = is_own_image(item);
    const bool spare = is_third(item.seat) && files_.find(item) && orders.copies_whole;
    const bool torn = held.save.point == orders.torn;
    return (!own || spare || torn || !context_.must_keep(held.save, orders.base)) &&
           context_.now >= held.lent_until;
  });
  std::erase_if(searches_,
                [&](const auto& entry) { return context_.now - entry.second.renewed > 1s; });
  files_.delete_outdated();
}

std::vector<Holding> ImageStore::holdings(const Save& base) const {
  std::vector<Holding> holdings;
  for (const auto& [item, held] : images_) {
    if (is_own_image(item) && context_.must_keep(held.save, base)) {
      holdings.push_back({item.seat, held.save});
    }
  }
  return holdings;
}

bool ImageStore::has_its_files() const {
  const JobDecisions& decisions = context_.decisions;
  return has_stored(decisions.job_save) && !missing_fallback() &&
         (decisions.storing > decisions.saved || has_stored(decisions.storing));
}

Condition ImageStore::condition() const {
  const JobDecisions& decisions = context_.decisions;
  const bool seeks_in_vain = std::ranges::any_of(searches_, [&](const auto& entry) {
    const auto& [item, search] = entry;
    return search.is_only_repair && search.is_in_vain() && !copier_.is_receiving(item) &&
           item == file_item(context_, item.seat, decisions.job_save);
  });
  return {.stored = has_stored(decisions.storing) ? decisions.storing : Superstep{},
          .owes_third = std::ranges::any_of(
              file_duties_,
              [&](Seat seat) { return is_third(seat) && !has_synced(seat, decisions.storing); }),
          .files_whole = has_stored(decisions.job_save) && !missing_fallback(),
          .placement = context_.roster->placement(*pod_),
          .done = true,
          .unfound = seeks_in_vain ? decisions.job_save : Superstep{}};
}

}  // namespace polder
