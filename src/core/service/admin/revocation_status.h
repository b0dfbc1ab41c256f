#pragma once

#include "core/entry/admin_record.h"
#include "core/service/admin/key_wrap.h"
#include "core/service/roster/standing.h"

namespace emberline {

struct RevocationStatus {
    AdminNumber orders = 0;  // in force
    AdminName last_order{};
    KeyNumber key = 0;  // in use
    KeyName key_name{};
    std::optional<KeyNumber> next_key;  // it has all its wraps, and waits for the revoked to leave the view
    std::vector<NodeId> displaced;      // their replaced or retired units have the key in use
    Standing standing{};
    bool is_revoked = false;   // this node's own bundle; or replaced, or retired
    bool is_disowned = false;  // and that is because it came from an old copy of the register
    Duration revoked_for{};
    bool is_left_behind = false;       // it has lately heard of a later key, and has been given none
    bool hears_other_history = false;  // under a key that it will not be given
    bool is_carrying = false;          // orders to the log
};

}  // namespace emberline
