#pragma once

#include <optional>

#include "core/port/config.h"
#include "core/wire/history_call.h"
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

    // A frame opened under this later key, so the mesh has moved on to it.
    virtual void hear_key(Instant /*now*/, KeyNumber later) { forget_before(later); }
    // A label names a key past this node's. It came in the clear, so it may be another mesh's, or a lie.
    virtual void hear_of_later_key(Instant /*now*/) {}
    // It has a wrap for this node, and came in the clear too.
    virtual void hear_answer(Instant /*now*/, const KeyAnswer& /*answer*/) {}
    // Whether a node in that view may have its key by an order that this node's history has given up.
    [[nodiscard]] virtual bool doubts_keys_of(Instant /*now*/, ViewNumber /*view*/) const { return false; }
    // From a unit of this mesh in another history. It may take this node back to its bundle's key.
    virtual void hear_call(Instant /*now*/, const HistoryCall& /*call*/) {}
    [[nodiscard]] virtual bool knows_of_split() const { return false; }
    [[nodiscard]] virtual bool order_works() const { return false; }
    // It took its key on a neighbour's word, and has yet to see an order work under it.
    [[nodiscard]] virtual bool has_key_on_trial() const { return false; }
    // The key in use, for that node. Nothing for a revoked one.
    [[nodiscard]] virtual std::optional<KeyWrap> wrap_for(NodeId /*node*/) const { return std::nullopt; }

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
};

}  // namespace emberline
