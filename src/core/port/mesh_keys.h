// A mesh's key changes whenever a unit is revoked. docs/maintainers/revocation.md tells how.
#pragma once

#include <map>

#include "core/base/types.h"

namespace emberline {

using AdminNumber = std::uint32_t;  // the authority's first order is 1
using KeyNumber = AdminNumber;      // that of the order which made the key; 0 for a mesh's first
// Drawn for each change, so that two copies of a register never make the same order or the same keys.
using AdminSalt = std::uint64_t;

// Tells the units apart that have had one id. Those of the founding roster have generation 0.
using UnitGeneration = std::uint32_t;
struct Incarnation {
    UnitGeneration generation = 0;
    AdminSalt salt = 0;  // two copies of a register may count the same generation
    bool operator==(const Incarnation&) const = default;
};

using MeshKeys = std::map<KeyNumber, MeshKey>;
using KeyWrap = std::array<std::uint8_t, 24>;  // a mesh key that only one node can read

// How far the authority's orders had come when a bundle was written.
struct OrdersAtIssue {
    AdminNumber count = 0;
    AdminNumber own_since = 0;  // the last one that voided this id, and so began this bundle's keys
    KeyNumber key_number = 0;   // of the bundle's key, which the mesh is known to have reached
    MeshKeys later_keys;        // that it may have reached too
    std::vector<Bytes> open;    // orders that may not be in the log yet; at a relay, up to `own_since`
    bool operator==(const OrdersAtIssue&) const = default;
};

}  // namespace emberline
