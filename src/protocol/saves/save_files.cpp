#include "protocol/saves/save_files.hpp"

#include <algorithm>

#include "model/codec.hpp"
#include "protocol/lifecycle/origins.hpp"
#include "protocol/saves/former_seats.hpp"
#include "protocol/saves/image_search.hpp"

namespace polder {
namespace {

// A log may have a gap, where its pod jumped ahead to a line.
std::vector<Round> floors_of(const Image& image, const Shape& shape) {
  std::vector<Round> floors(shape.depth());
  for (const Level level : Range<Level>{kJobLevel, std::max<std::size_t>(shape.depth() - 1, 1)}) {
    Round& floor = floors[index(level)] = image.save.position[level].passed;
    const auto log = image.logs.find(level);
    while (log != image.logs.end() && log->second.contains(floor)) floor = Round{index(floor) - 1};
  }
  return floors;
}

}  // namespace

SaveFiles::SaveFiles(Context& context, bool is_seated, const std::vector<SaveFile>& files)
    : context_(context) {
  for (const SaveFile& file : files) {
    if (is_of_this_history(file)) {
      files_[item_of(context, file)] = {file, true};
    } else if (is_seated && file.job == context.plan->job && !is_line(file.save) &&
               file.run >= context.plan->origin_run &&
               (context.plan->given_up.empty() || context.plan->link.descends_from(file.run))) {
      context.emit(effect::DeleteFile{file});  // the job has gone on without it, perhaps changed
    } else {
      foreign_files_.push_back(file);
    }
  }
}

// What an earlier run saved beyond this run's start, this one need not compute again.
bool SaveFiles::is_of_this_history(const SaveFile& file) const {
  const Plan& plan = *context_.plan;
  if (file.job != plan.job || index(file.seat) >= file.seat_count) return false;
  if (file.seat_count != context_.seating.seats().count) {
    return file.run == plan.origin_run && file.seat_count == plan.former_seat_count &&
           ends_job_superstep(file.save) && job_superstep(file.save) == plan.superstep &&
           find(item_of(context_, file)) == nullptr;
  }
  if (file.run == plan.fallback.run &&
      file.save.point == SavePoint{kJobLevel, plan.fallback.superstep})
    return true;
  if (file.run != plan.origin_run) return file.run == plan.run;
  if (is_line(file.save)) return file.save.point.superstep <= plan.superstep;
  // The plan may rely on a log that only the holders that it names have.
  const auto holders = plan.origin_holders.find(file.seat);
  if (is_bare_line(file) && holders != plan.origin_holders.end() && !holders->second.empty() &&
      !includes(holders->second, context_.self.id)) {
    return false;
  }
  const Pod pod = context_.seating.pod_of(file.seat);
  return !context_.roster->has(pod) ||
         ordinal(file.save) <= ordinal(context_.directory.origin(pod));
}

const SaveFile* SaveFiles::find(const Item& item) const {
  const auto file = files_.find(item);
  return file == files_.end() ? nullptr : &file->second.name;
}

bool SaveFiles::is_synced(const Item& item) const {
  const auto file = files_.find(item);
  return file != files_.end() && file->second.synced;
}

void SaveFiles::write(SaveFile name, const Frame& frame) {
  if (!is_line(name.save)) name.floors = floors_of(decode<Image>(frame), context_.settings.shape);
  name.seat_count = context_.seating.seats().count;
  const ChainLink& link = context_.plan->link;
  if (name.run == context_.plan->run && !link.accepts_a_change) name.same_as_run = link.parent;
  files_[Item::image(name.seat, name.save.point)] = {name};
  context_.emit(effect::WriteFile{std::move(name), frame});
}

void SaveFiles::note_written(const SaveFile& file) {
  const auto found = files_.find(Item::image(file.seat, file.save.point));
  if (found != files_.end()) found->second.synced = true;
  context_.stirred = true;
}

void SaveFiles::note_archived(Pod pod) {
  const Plan& plan = *context_.plan;
  for (const Seat seat : context_.seating.seats(pod)) {
    const std::optional<SaveFile> file = fallback_file(context_, seat);
    if (file && plan.fallback.is_archived) archived_[item_of(context_, *file)] = {*file};
  }
  const Save& origin = context_.directory.origin(pod);
  if (!plan.is_archived || !is_line(origin)) return;
  const Seating saved(context_.settings.shape, plan.former_seat_count.value_or(plan.machines));
  for (const Seat seat : saved.seats(pod)) {
    const SaveFile file{.job = plan.job,
                        .seat = seat,
                        .save = origin,
                        .run = plan.origin_run,
                        .seat_count = saved.seats().count};
    archived_[item_of(context_, file)] = {file};
  }
}

bool SaveFiles::is_reading() const {
  const auto is_read = [](const auto& entry) { return entry.second.reading.has_value(); };
  return std::ranges::any_of(files_, is_read) || std::ranges::any_of(archived_, is_read);
}

SaveFiles::Reading& SaveFiles::read(const Item& item, bool in_place) {
  File& file = (is_synced(item) ? files_ : archived_).at(item);
  if (!file.reading) {
    file.reading = {in_place};
    context_.emit(effect::ReadFile{file.name, in_place});
  }
  return *file.reading;
}

std::optional<SaveFiles::Reading> SaveFiles::note_read(const Item& item, bool is_sound) {
  for (std::map<Item, File>* files : {&archived_, &files_}) {
    const auto file = files->find(item);
    if (file == files->end() || !file->second.reading) continue;
    if (is_sound) return std::exchange(file->second.reading, std::nullopt);
    files->erase(file);  // and so it is fetched and written again
    break;
  }
  return std::nullopt;
}

// No record names them any more, and in a long superstep they would fill the disk.
void SaveFiles::delete_earlier_halts() {
  const Plan& plan = *context_.plan;
  std::erase_if(foreign_files_, [&](const SaveFile& file) {
    const bool old = file.job == plan.job && !is_line(file.save) && file.run < plan.origin_run &&
                     plan.link.descends_from(file.run);
    if (old) context_.emit(effect::DeleteFile{file});
    return old;
  });
}

void SaveFiles::delete_outdated() {
  if (context_.decisions.is_origin_placed) delete_earlier_halts();
  const Superstep job_save = context_.decisions.job_save;
  if (job_save == context_.plan->superstep) return;  // a changed program needs the last line
  std::erase_if(files_, [&](const auto& entry) {
    const bool old = job_superstep(entry.second.name.save) < job_save;
    if (old) context_.emit(effect::DeleteFile{entry.second.name});
    return old;
  });
  for (const SaveFile& file : std::exchange(foreign_files_, {})) {
    context_.emit(effect::DeleteFile{file});
  }
}

void SaveFiles::delete_all() {
  for (const auto& [item, file] : files_) context_.emit(effect::DeleteFile{file.name});
  for (const SaveFile& file : foreign_files_) context_.emit(effect::DeleteFile{file});
}

}  // namespace polder
