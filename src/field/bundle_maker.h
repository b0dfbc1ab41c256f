#pragma once

#include "field/register.h"

namespace emberline {

// Makes bundles from a register, which must outlive it.
class BundleMaker {
public:
    explicit BundleMaker(const Register& known);

    // With fresh API tokens, and no founder's entry.
    [[nodiscard]] Bundle new_bundle(NodeId id) const;
    // For a unit that is in the field, and whose bundle is no longer in the folder.
    [[nodiscard]] Bundle stand_in_bundle(NodeId id) const;
    // Whether it has the role and the keys that the register has for its id.
    [[nodiscard]] bool has_present_keys(const NodeConfig& config) const;
    // Gives a bundle the register's names, list of units and size. Its keys and tokens stay.
    void bring_up_to_date(NodeConfig& config) const;

private:
    const Register& known_;
    CredentialIssuer issuer_;
};

}  // namespace emberline
