#pragma once

#include <optional>

#include "core/base/history.h"
#include "core/port/config.h"
#include "core/wire/key_answer.h"

namespace emberline {

// The mesh's keys, as a transport sees them. This one has only those of the bundle.
class KeyFeed {
public:
    explicit KeyFeed(const NodeConfig& config) { take_keys_of(config); }
    virtual ~KeyFeed() = default;

    // Frames are sealed under the first, and opened under any. They change only before an on_change().
    [[nodiscard]] const MeshKeys& keys() const { return keys_; }
    [[nodiscard]] KeyNumber number() const { return keys_.begin()->first; }
    // The node's own. A transport lasts for one history.
    [[nodiscard]] HistoryName history() const { return history_; }
    void set_history(HistoryName history) { history_ = history; }

    // A frame opened under this later key, so the mesh has moved on to it.
    virtual void hear_key(Instant /*now*/, KeyNumber later) { forget_before(later); }
    // A label names a key past this node's. It came in the clear, so it may be another mesh's, or a lie.
    virtual void hear_of_later_key(Instant /*now*/) {}
    // It has a wrap for this node, and came in the clear too.
    virtual void hear_answer(Instant /*now*/, const KeyAnswer& /*answer*/) {}
    // This history's order works under another key, of that number. This node may go back to its bundle's.
    virtual void hear_of_working_key(Instant /*now*/, KeyNumber /*other*/) {}
    [[nodiscard]] virtual bool order_works() const { return false; }
    // It took its key on a neighbour's word, and has yet to see an order work under it.
    [[nodiscard]] virtual bool has_key_on_trial() const { return false; }
    // The key in use, for that node. Nothing for a revoked one.
    [[nodiscard]] virtual std::optional<KeyWrap> wrap_for(NodeId /*node*/) const { return std::nullopt; }
    // Nothing unless that wrap is for this node.
    [[nodiscard]] virtual std::optional<MeshKey> open(KeyNumber /*number*/, const KeyWrap& /*wrap*/) const {
        return std::nullopt;
    }

protected:
    void take_keys_of(const NodeConfig& config) {
        keys_ = config.orders.later_keys;
        keys_[config.orders.key_number] = config.key;
    }
    // It replaces the bundle's key of that number, which may be of an order that the mesh never took.
    void add_key(KeyNumber number, const MeshKey& key) { keys_[number] = key; }
    void forget_before(KeyNumber number) { keys_.erase(keys_.begin(), keys_.lower_bound(number)); }

private:
    MeshKeys keys_;
    HistoryName history_ = 0;
};

}  // namespace emberline
