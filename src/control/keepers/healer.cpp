#include "control/keepers/healer.hpp"

#include <algorithm>

#include "control/ports.hpp"
#include "model/codec.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHealedPause = 3s;
constexpr Duration kIdlePause = 500ms;
constexpr Duration kBusyPause = 30ms;
constexpr Duration kProbeLimit = 500ms;
constexpr Duration kCallLimit = 2s;
constexpr const char* kStatusPath = "/v3/maintenance/status";
constexpr const char* kListPath = "/v3/cluster/member/list";

std::vector<EtcdMember> read_members(const Json& reply) {
  std::vector<EtcdMember> members;
  for (const Json& member : reply.at("members")) {
    members.push_back({number<EtcdMemberId>(member, "ID"),
                       address_of(member.at("peerURLs").at(0), Service::kEtcdPeers),
                       member.value("isLearner", false)});
  }
  std::ranges::sort(members, {}, &EtcdMember::address);
  return members;
}

EtcdMemberId speaker(const Json& reply) {
  return number<EtcdMemberId>(reply.at("header"), "member_id");
}

}  // namespace

Healer::Healer(HttpClient& http, Greeter& greeter, const Keeper& keeper, std::string address,
               StoreId store, std::function<bool()> is_healed)
    : http_(http),
      greeter_(greeter),
      keeper_(keeper),
      address_(std::move(address)),
      store_(store),
      keys_(http, address_, store),
      is_healed_(std::move(is_healed)),
      next_pass_(http.loop()) {
  rest(kIdlePause);
}

void Healer::choose(std::vector<Member> wanted) {
  if (wanted == wanted_) return;
  wanted_ = std::move(wanted);
  failed_learners_ = 0;
  if (requests_.empty()) rest(0s);
}

void Healer::check_lead() {
  if (!keeper_.running() || (is_healed_() && now() < last_pass_ + kHealedPause))
    return rest(kIdlePause);
  last_pass_ = now();
  call(kStatusPath, Json::object(), [this](const Json& status) {
    membership_ = {.leader = number<EtcdMemberId>(status, "leader"),
                   .failed_learners = failed_learners_};
    if (membership_.leader == speaker(status)) return read_state();
    silent_since_.clear();
    if (!is_wanted(address_) || status.value("isLearner", false)) return rest(kIdlePause);
    claim_lead_if_unwanted(speaker(status));
  });
}

// The wanted side acts, because an unwanted leader's agent may be frozen while its etcd is not.
void Healer::claim_lead_if_unwanted(EtcdMemberId self) {
  call(kListPath, Json::object(), [this, self](const Json& list) {
    const auto members = read_members(list);
    const auto leader = std::ranges::find(members, membership_.leader, &EtcdMember::id);
    if (leader == members.end() || is_wanted(leader->address)) return rest(kIdlePause);
    const Json request{{"targetID", std::to_string(index(self))}};
    requests_.push_back(http_.post(
        url_of(leader->address, Service::kEtcdClients) + "/v3/maintenance/transfer-leadership",
        request.dump(), kProbeLimit, [this](const HttpReply&) { rest(kBusyPause); }));
  });
}

bool Healer::is_wanted(const std::string& address) const {
  return std::ranges::count(wanted_, address, &Member::address) > 0;
}

// etcd lists members from local state. The linearizable read comes first so that the list is no
// older than the keeper list, and the keeper list's version then keeps a stale list from being
// published.
void Healer::read_state() {
  requests_.push_back(keys_.get(kKeeperListKey, kCallLimit, [this](const auto& listed) {
    if (!listed) return rest(kBusyPause);
    const std::vector<store::Change>& found = listed->changes;
    keeper_list_ = found.empty() ? KeeperList{} : read_keeper_list(found.front().entry);
    call(kListPath, Json::object(), [this](const Json& list) {
      membership_.members = read_members(list);
      if (KeeperList keeper_list = true_keeper_list(); keeper_list != keeper_list_)
        return publish(std::move(keeper_list));
      probe();
    });
  }));
}

KeeperList Healer::true_keeper_list() const {
  KeeperList keeper_list{.version = keeper_list_.version};
  for (const EtcdMember& member : membership_.members) {
    if (!member.learner) keeper_list.voters.push_back(member.address);
    for (const auto& invitation : {keeper_list_.invitation, invitation_}) {
      if (member.learner && invitation && invitation->member == member.id) {
        keeper_list.invitation = invitation;
      }
    }
  }
  return keeper_list;
}

void Healer::publish(KeeperList keeper_list) {
  ++keeper_list.version;
  const Transaction transaction{.expect = {{kKeeperListKey, keeper_list_.version}},
                                .put = {{kKeeperListKey, encode(keeper_list).header}}};
  requests_.push_back(keys_.transact(transaction, kCallLimit, [this](std::optional<bool> answer) {
    rest(answer ? 0s : kBusyPause);
  }));
}

void Healer::probe() {
  if (keeper_list_.invitation) membership_.invited = keeper_list_.invitation->member;
  auto& members = membership_.members;
  std::erase_if(silent_since_, [&](const auto& silence) {
    return std::ranges::count(members, silence.first, &EtcdMember::id) == 0;
  });
  candidates_.clear();
  probes_left_ = 1;
  for (EtcdMember& member : members) {
    if (member.id != membership_.leader) probe_member(member);
  }
  for (const Member& wanted : wanted_) {
    membership_.wanted.push_back(wanted.address);
    if (std::ranges::count(members, wanted.address, &EtcdMember::address) == 0) {
      probe_candidate(wanted);
    }
  }
  probe_done();
}

void Healer::probe_member(EtcdMember& member) {
  const auto done = [this, &member, start = now()](const HttpReply& reply) {
    if (const auto status = parse_reply(reply); status && speaker(*status) == member.id) {
      silent_since_.erase(member.id);
    } else {
      member.refused = reply.refused;
      member.silent_for = now() - silent_since_.try_emplace(member.id, start).first->second;
    }
    probe_done();
  };
  const std::string url = url_of(member.address, Service::kEtcdClients) + kStatusPath;
  requests_.push_back(http_.post(url, "{}", kProbeLimit, done));
  ++probes_left_;
}

void Healer::probe_candidate(const Member& candidate) {
  const auto answered = [this, address = candidate.address](const Greeter::Answer& answer) {
    const auto& greeting = answer.greeting;
    if (greeting && greeting->location && greeting->location->store == store_) {
      membership_.available.push_back(address);
      candidates_[address] = greeting->machine;
    }
    probe_done();
  };
  requests_.push_back(greeter_.greet(candidate.address, kCallLimit, answered));
  ++probes_left_;
}

void Healer::probe_done() {
  if (--probes_left_ > 0) return;
  if (const auto change = next_change(membership_)) return apply(*change);
  rest(silent_since_.empty() ? kIdlePause : kBusyPause);
}

void Healer::apply(const MembershipChange& change) {
  if (change.kind == MembershipChange::Kind::kAddLearner) return add_learner(change.address);
  const auto member = std::ranges::find(membership_.members, change.address, &EtcdMember::address);
  // etcd refuses a promotion until the learner has caught up.
  const bool promotes = change.kind == MembershipChange::Kind::kPromote;
  const bool has_failed = !promotes && member->learner && is_wanted(member->address);
  call(promotes ? "/v3/cluster/member/promote" : "/v3/cluster/member/remove",
       {{"ID", std::to_string(index(member->id))}}, [this, promotes, has_failed](const Json&) {
         failed_learners_ = promotes ? 0 : failed_learners_ + has_failed;
         rest(0s);
       });
}

void Healer::add_learner(const std::string& address) {
  const Json request{{"peerURLs", Json::array({url_of(address, Service::kEtcdPeers)})},
                     {"isLearner", true}};
  call("/v3/cluster/member/add", request, [this, address](const Json& reply) {
    invitation_ = {candidates_.at(address), number<EtcdMemberId>(reply.at("member"), "ID")};
    for (const EtcdMember& member : read_members(reply)) {
      invitation_->members.push_back(member.address);
    }
    rest(0s);
  });
}

void Healer::rest(Duration pause) {
  requests_.clear();
  next_pass_.start(pause, [this] { check_lead(); });
}

void Healer::call(const std::string& path, const Json& body,
                  std::function<void(const Json&)> next) {
  const auto done = [this, next = std::move(next)](const HttpReply& http_reply) {
    const auto reply = parse_reply(http_reply);
    reply ? next(*reply) : rest(kBusyPause);
  };
  const std::string url = url_of(address_, Service::kEtcdClients) + path;
  requests_.push_back(http_.post(url, body.dump(), kCallLimit, done));
}

}  // namespace polder::control
