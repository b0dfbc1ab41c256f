#include "core/service/roster/roster_revision.h"

#include "core/base/bits.h"

namespace emberline {

namespace {

constexpr const char* record_key = "roster";
constexpr NoticeKey revision_key{.topic = Topic::roster};
constexpr NoticeKey names_key{.topic = Topic::roster, .detail = 1};

}  // namespace

RosterRevision::RosterRevision(const Directory& own, const Records& records, WriteQueue& writes,
                               GossipStore& gossip)
    : own_(own), writes_(writes), gossip_(gossip) {
    if (const auto record = records.find(record_key); record != records.end()) {
        BitReader in{record->second};
        for (const NoticeKey& key : {revision_key, names_key}) {
            if (const std::uint64_t version = in.number(); version > 0) {
                gossip_.post({key, version});
            }
        }
    }
    hear({revision_key, own.revision});
    hear({names_key, own.names_revision});
}

void RosterRevision::hear(const Notice& notice) {
    if ((notice.key == revision_key || notice.key == names_key) && notice.body.empty() &&
        notice.version > 0 && gossip_.post(notice)) {
        BitWriter out;
        out.number(highest(revision_key));
        out.number(highest(names_key));
        writes_.put(record_key, std::move(out).take());
    }
}

bool RosterRevision::is_outdated() const {
    return highest(revision_key) > own_.revision || has_outdated_names();
}

bool RosterRevision::has_outdated_names() const {
    return highest(names_key) > own_.names_revision;
}

std::uint64_t RosterRevision::highest(const NoticeKey& key) const {
    const auto held = gossip_.notices().find(key);
    return held == gossip_.notices().end() ? 0 : held->second.version;
}

}  // namespace emberline
