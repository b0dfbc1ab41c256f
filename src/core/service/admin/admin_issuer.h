// The authority's side of revocation. It runs where the register is, and never on a unit.
#pragma once

#include <set>

#include "core/port/config.h"
#include "core/service/admin/amendments.h"
#include "core/service/admin/key_wrap.h"
#include "core/service/proof/authority.h"

namespace emberline {

// What the authority has ordered so far.
struct AdminHistory {
    std::map<NodeId, PublicKey> first_consoles;  // before any order; every bundle starts from these
    std::vector<Bytes> orders;                   // signed, by number
    AdminNumber confirmed = 0;                   // so many are known to have taken effect
    MeshKeys keys;                               // made by orders: the last confirmed one, and any later
    std::vector<Bytes> pages;                    // of the newest key, until it is confirmed
    std::set<NodeId> revoked;                    // or retired, and not given a new bundle since
    std::set<NodeId> strangers;  // the mesh has them and the register had not, and they get every key too
    std::map<NodeId, Bytes> enrolments;  // signed, of each id's latest incarnation
    std::map<NodeId, UnitGeneration>
        readers;                 // the earliest generation that is to get the next key, if not 0
    std::set<NodeId> displaced;  // a replaced or retired unit with this id has the newest key
    bool operator==(const AdminHistory&) const = default;
};

struct UnitChange {
    std::vector<NodeId> revoked;  // their bundles are void
    // As in the orders of disk format 3, which bundles still bring. Only tests sign those now.
    std::map<NodeId, Role> added;
    bool new_key = false;  // even if it voids nothing
    AdminSalt salt = 0;    // fresh for each change
};

// Signs the orders that bring a change about, and applies it to the authority, the roles and the history.
// If it voids any bundle they come with a new key. Adding relays needs no order. An id that is revoked
// already is voided again, since another copy of the register may have given it a new bundle.
void order_change(const UnitChange& change, Authority& authority, std::map<NodeId, Role>& roles,
                  AdminHistory& history);
// Gives the id to a new unit, from when that is switched on. `label` is for an id that the founding roster
// lacks.
void enrol(NodeId id, Role role, const std::optional<UnitLabel>& label, AdminSalt salt, Authority& authority,
           std::map<NodeId, Role>& roles, AdminHistory& history);
// The mesh has taken this enrolment, which another copy of the register may have signed. Throws InputError
// for another authority's.
void note_enrolment(const Bytes& signed_enrolment, Authority& authority, std::map<NodeId, Role>& roles,
                    AdminHistory& history);
// The orders that void or name the id end with this one. 0 if there are none.
[[nodiscard]] AdminNumber last_order_about(const AdminHistory& history, NodeId id);
// Signs the orders that take `roster`, which has all of the history's, to those labels.
void order_amendments(const RosterLog& roster, const LabelChange& change, const Authority& authority,
                      const std::map<NodeId, Role>& roles, AdminHistory& history);
// Signs the orders that take these ids off the roster, and void their bundles, even spares that only another
// copy of the register knows. The mesh's next key leaves them out.
// They state each one's name in `names`, so that relays can tell whether another unit gets it later.
void order_retirement(std::span<const NodeId> ids, AdminSalt salt, Authority& authority,
                      const std::map<NodeId, Role>& roles, AdminHistory& history,
                      const Directory& names = {});
// A node begins a history under the register's newest key, whose pages are gone once it is confirmed. So
// unless that node uses it, this sees to a later one that still has its pages.
void order_key_for_history(KeyNumber in_use, const KeyName& name, AdminSalt salt, Authority& authority,
                           std::map<NodeId, Role>& roles, AdminHistory& history);
// Completes a node's draft, but for its count and roster, and signs it. `first_key` is the mesh's.
[[nodiscard]] History sign_history(History draft, const MeshKey& first_key, const Authority& authority,
                                   const AdminHistory& history);
// The orders and pages that are not confirmed, in the order in which to send them.
[[nodiscard]] std::vector<Bytes> open_orders(const AdminHistory& history);
// 0 if no order has made one.
[[nodiscard]] KeyNumber newest_key(const AdminHistory& history);
// The mesh has been seen with all the orders, and on the newest key.
void confirm_orders(AdminHistory& history);
// Works out again a key that was dropped when a later one was confirmed.
void recall_key(KeyNumber number, const Authority& authority, AdminHistory& history);
// Brings an old copy of the register up to the mesh's orders. What it had voided in orders that the mesh
// never took is revoked anew under `salt`, and so is a change of key that was left unfinished signed anew.
// Relays that were added or given new bundles since show in no order. Throws InputError for another's orders.
void restore_orders(std::vector<Bytes> orders, KeyNumber key_in_use, Authority& authority,
                    std::map<NodeId, Role>& roles, AdminHistory& history, AdminSalt salt = 0);
// By the orders after the first `count`.
[[nodiscard]] std::set<NodeId> voided_after(const AdminHistory& history, AdminNumber count);
// The same, but for those that only a retirement has voided.
[[nodiscard]] std::set<NodeId> revoked_after(const AdminHistory& history, AdminNumber count);
// Brings a new bundle, which has the mesh's first key and its credentials, up to the history.
void apply_history(const AdminHistory& history, NodeConfig& config);

}  // namespace emberline
