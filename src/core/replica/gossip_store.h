#pragma once

#include <compare>
#include <map>

#include "core/base/types.h"

namespace emberline {

// In falling order of urgency.
enum class Topic : std::uint8_t {
    view,
    acceptance,
    proposal,
    testimony,
    promise,
    request,
    absence,
    volunteer,
    receipt,
    pulse,
    twin,
    census,
    salvage,
    unit_order,
    key_page,
    go_on,
    roster,
    event,
    slot_plan,
    log_hash
};
inline constexpr Topic topic_max = Topic::log_hash;

// Such a notice's detail is the number of its view.
constexpr bool is_of_a_view(Topic topic) {
    return topic < Topic::receipt || topic == Topic::go_on || topic == Topic::log_hash;
}

struct NoticeKey {
    Topic topic{};
    NodeId author{};           // no_node if any node may write it
    std::uint64_t detail = 0;  // tells one author's notices apart; small values are short on air
    auto operator<=>(const NoticeKey&) const = default;
};

// A rare fact that every node should learn. Of two with one key the greater wins, by version, then body.
struct Notice {
    NoticeKey key;
    std::uint64_t version = 0;
    Bytes body;  // at most notice_bytes_max; it names its view, so a replay is harmless
    auto operator<=>(const Notice&) const = default;
};

// Only a decision among the most sources needs so much.
inline constexpr std::size_t notice_bytes_max = 2048;
// What can be split or shortened keeps to this, since a notice is passed on only once it is whole.
inline constexpr std::size_t usual_notice_bytes_max = 1024;

// The notices that a node currently holds. Their owners post and retire them, and a transport spreads them.
class GossipStore {
public:
    // False if this or a greater one is here already.
    bool post(Notice notice);
    void retire(const NoticeKey& key);

    [[nodiscard]] const std::map<NoticeKey, Notice>& notices() const { return notices_; }
    // Equal at two nodes that hold the same notices; 0 for none.
    [[nodiscard]] std::uint64_t digest() const { return digest_; }

private:
    std::map<NoticeKey, Notice> notices_;
    std::uint64_t digest_ = 0;
};

[[nodiscard]] std::uint64_t fingerprint(const Notice& notice);

}  // namespace emberline
