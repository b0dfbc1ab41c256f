#include "core/service/command/standing.h"

#include <xxhash.h>

#include <set>
#include <utility>

#include "core/entry/admin_record.h"
#include "core/entry/try_tag.h"
#include "core/service/command/topics.h"

namespace emberline {

namespace {

constexpr std::size_t answers_kept = 2048;

// Keys are on disk, so these must never change. A unit's own is its id.
constexpr std::uint64_t to_many = units_max + 1;  // a zone, or a long list
constexpr std::uint64_t to_any = units_max + 2;
constexpr StandingKey admin_records = 0;

StandingKey key_of(const Entry& entry, std::uint64_t address) {
    return XXH3_64bits_withSeed(entry.topic.data(), entry.topic.size(), address);
}

bool are_tries_of_one(const Entry& entry, const Entry& other) {
    const std::optional<TryTag> tag = try_tag_of(entry);
    const std::optional<TryTag> other_tag = try_tag_of(other);
    return tag && other_tag && have_same_hash(*tag, *other_tag);
}

bool may_apply(const Entry& entry) {
    return entry.verdict == Verdict::applies || entry.verdict == Verdict::unknown;
}

// A call-off asks for no position, so it stands in the way of nothing but what it calls off.
bool contends_with(const Entry& entry, const Entry& other) {
    if (other.topic != entry.topic) {
        return false;
    }
    const std::string text{other.payload.begin(), other.payload.end()};
    return !is_call_off(other.topic, text) ||
           remark_in(text) == remark_in(std::string{entry.payload.begin(), entry.payload.end()});
}

}  // namespace

bool ends_before(const Span& span, const Span& other) {
    const auto is_clear_of = [](const auto& first, const auto& second) {
        return second.start && *second.start > first.end + doubt_ticks;
    };
    return is_clear_of(span, other) || std::ranges::any_of(span.on_clocks, [&](const ClockSpan& own) {
               const auto same = std::ranges::find(other.on_clocks, own.clock, &ClockSpan::clock);
               return same != other.on_clocks.end() && is_clear_of(own, *same);
           });
}

bool can_supersede(const Entry& entry) {
    return entry.span && (entry.topic.empty() ? entry.urgent : entry.topic != message_topic);
}

bool is_later(const Entry& entry, const Entry& other) {
    if (ends_before(other.span.value(), entry.span.value())) {
        return true;
    }
    return !ends_before(entry.span.value(), other.span.value()) && entry.giver && other.giver &&
           entry.giver->name == other.giver->name &&
           static_cast<std::int32_t>(entry.giver->count - other.giver->count) > 0;
}

bool may_follow(const Entry& entry, const Entry& stood) {
    const bool wins_a_doubt = entry.urgent && !stood.urgent && entry.span.value().start;
    return is_later(entry, stood) || (wins_a_doubt && !is_later(stood, entry));
}

bool is_given_after(const Entry& entry, Stamp stamp) {
    return entry.span && ends_before({stamp, stamp}, *entry.span);
}

std::vector<StandingKey> standing_keys_of(const Entry& entry) {
    if (!can_supersede(entry)) {
        return has_admin_mark(entry.payload) ? std::vector{admin_records} : std::vector<StandingKey>{};
    }
    if (entry.zone || entry.targets.size() > few_targets_max) {
        return {key_of(entry, to_any), key_of(entry, to_many)};
    }
    std::vector<StandingKey> keys{key_of(entry, to_any)};
    for (const NodeId target : entry.targets) {
        keys.push_back(key_of(entry, static_cast<std::uint64_t>(target)));
    }
    return keys;
}

// An entry's rivals are the earlier ones that it may not follow. It is superseded by the last of them that
// stands. That may rest on their own rivals, and so on through a whole quarrel, so this keeps its own stack.
class Standings::Search {
public:
    struct Fate {
        LogIndex superseded_by = 0;
        bool is_sure = true;
    };

    explicit Search(const Standings& standings) : standings_(standings), past_(standings.past_) {}

    bool may_have_rival(const Entry& entry) {
        Walk walk{&entry, entry.index};
        return next_rival(walk, {admin_records, key_of(entry, to_any)}) != nullptr || !walk.is_sure;
    }

    Fate fate_of(const Entry& entry, NodeId unit) {
        const Keys keys{admin_records, key_of(entry, to_many),
                        key_of(entry, static_cast<std::uint64_t>(unit))};
        for (std::vector<Walk> walks{{&entry, entry.index}};;) {
            Walk& walk = walks.back();
            const Entry* const rival = next_rival(walk, keys);
            const std::optional<Fate> of_rival = rival != nullptr ? known_fate(*rival, unit) : Fate{};
            const std::optional<bool> reaches = rival != nullptr ? has_target(*rival, unit) : true;
            if (reaches == false || (of_rival && of_rival->superseded_by > 0)) {
                continue;
            }
            if (!of_rival) {
                walk.before = rival->index + 1;  // to meet it again
                walks.push_back({rival, rival->index});
            } else if (rival != nullptr &&
                       (!reaches || !of_rival->is_sure || rival->verdict != Verdict::applies)) {
                walk.is_sure = false;
            } else {
                const Fate fate = rival != nullptr ? Fate{rival->index} : Fate{0, walk.is_sure};
                if (walks.size() == 1) {
                    return fate;
                }
                note(*walk.entry, unit, fate);
                walks.pop_back();
            }
        }
    }

private:
    using Keys = std::initializer_list<StandingKey>;

    struct Walk {
        const Entry* entry = nullptr;
        LogIndex before = 0;
        bool is_sure = true;  // nothing that it has passed over may stand
    };

    // A new incident stands everywhere, as an urgent command that was given at its stamp. No other rival
    // lacks targets.
    static bool is_incident(const Entry& rival) { return !rival.zone && rival.targets.empty(); }

    std::optional<bool> has_target(const Entry& rival, NodeId unit) const {
        return is_incident(rival) ? true : past_.reaches(rival, unit);
    }

    std::optional<Entry>& read(LogIndex index) {
        const auto known = entries_.find(index);
        return (known != entries_.end() ? known : entries_.emplace(index, past_.read(index)).first)->second;
    }

    const Entry* next_rival(Walk& walk, Keys keys) {
        const Entry& entry = *walk.entry;
        while (true) {
            LogIndex index = 0;
            for (const StandingKey key : keys) {
                index = std::max(index, past_.last_before(walk.before, key));
            }
            if (index == 0) {
                return nullptr;
            }
            std::optional<Entry>& other = read(index);
            if (!other) {
                const std::optional<Stamp> bound = past_.stamp_bound(index);
                walk.is_sure = walk.is_sure && bound && is_given_after(entry, *bound);
                return nullptr;
            }
            // No span ends after its stamp. Stamps go back only where a mesh has inherited another's log.
            if (is_given_after(entry, other->stamp) || other->stamp > entry.stamp) {
                return nullptr;
            }
            walk.before = index;
            if (!other->span && past_.begins_incident(*other)) {
                const Stamp stamp = other->stamp;
                other = Entry{.index = index, .stamp = stamp, .span = Span{stamp, stamp}, .urgent = true};
            }
            const bool is_of_topic =
                can_supersede(*other) && (is_incident(*other) || contends_with(entry, *other));
            if (!is_of_topic || !may_apply(*other) || may_follow(entry, *other)) {
                continue;
            }
            if (!are_tries_of_one(entry, *other)) {
                return &*other;
            }
            // Both apply only if the first is forged, as a revoked console's is. That must not bar the true
            // one.
            walk.is_sure =
                walk.is_sure && entry.verdict == Verdict::applies && other->verdict == Verdict::applies;
        }
    }

    std::optional<Fate> known_fate(const Entry& entry, NodeId unit) const {
        const Place place{entry.index, entry.hash, unit};
        for (const Answers* const answers : {&standings_.recent_, &standings_.older_}) {
            if (const auto answer = answers->find(place); answer != answers->end()) {
                return Fate{answer->second};
            }
        }
        if (unsure_.contains(place)) {
            return Fate{0, false};
        }
        return is_incident(entry) ? std::optional{Fate{}} : std::nullopt;
    }

    void note(const Entry& entry, NodeId unit, Fate fate) {
        const Place place{entry.index, entry.hash, unit};
        if (fate.is_sure) {
            standings_.recent_[place] = fate.superseded_by;
        } else {
            unsure_.insert(place);
        }
    }

    const Standings& standings_;
    const Past& past_;
    std::map<LogIndex, std::optional<Entry>> entries_;
    std::set<Place> unsure_;
};

std::vector<NodeId> Standings::judge(Entry& entry) const {
    entry.superseded_at.clear();
    entry.superseded_by.clear();
    entry.may_be_superseded = false;
    Search search{*this};
    // This spares a zone's members a search each.
    if (!entry.span || !may_apply(entry) || (entry.zone && !search.may_have_rival(entry))) {
        return {};
    }
    if (recent_.size() > answers_kept) {
        older_ = std::exchange(recent_, {});
    }
    std::vector<NodeId> unsure;
    std::set<LogIndex> winners;
    for (const NodeId unit : entry.zone ? past_.members(entry) : entry.targets) {
        const Search::Fate fate = search.fate_of(entry, unit);
        if (fate.superseded_by > 0) {
            entry.superseded_at.push_back(unit);
            winners.insert(fate.superseded_by);
        } else if (!fate.is_sure) {
            unsure.push_back(unit);
        }
    }
    std::ranges::sort(entry.superseded_at);
    entry.superseded_by.assign(winners.begin(), winners.end());
    entry.may_be_superseded = !unsure.empty() || (entry.zone && !past_.knows_all_members(entry));
    return unsure;
}

}  // namespace emberline
