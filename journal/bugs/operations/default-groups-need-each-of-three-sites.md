# Over three sites, the default groups needed each of them

**Found by** a model tester.

**Symptom.** With two servers at each of three sites in one region, the loss of any site stalled a third of the groups.

**Cause.** `init` counted only regions when it chose groups of four, and when it set spares and the homes' servers aside.

**Fix.** It takes four only if groups then need no more sites than with three. It sets servers aside from the fullest sites. An operator who asks for four still gets four, and `status` lists the sites that are needed.

**Test.** `ReshaperTest.theDefaultInOneRegionOutlastsEachSite`, four cases of which failed first, and the script of this name.

**Cost.** Such a cluster gets groups of three, which wait after a power cut from which one server does not return.
