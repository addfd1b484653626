<?xml version="1.0" encoding="UTF-8"?>
<!-- The two ends of a line. Only Intertrip and Block have subscribers at the other substation. -->
<SCL xmlns="http://www.iec.ch/61850/2003/SCL" version="2007" revision="B" release="4">
  <Header id="line-7"/>
  <Communication>
    <SubNetwork name="StationBus" type="8-MMS">
      <ConnectedAP iedName="NORTH_P1" apName="S1">
        <GSE ldInst="PROT" cbName="Intertrip">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-01</P>
            <P type="APPID">0010</P>
          </Address>
          <MinTime unit="s" multiplier="m">4</MinTime>
          <MaxTime unit="s" multiplier="m">1000</MaxTime>
        </GSE>
        <GSE ldInst="PROT" cbName="LocalTrip">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-01</P>
            <P type="APPID">0011</P>
          </Address>
        </GSE>
      </ConnectedAP>
      <ConnectedAP iedName="CENTER_P1" apName="S1">
        <GSE ldInst="PROT" cbName="Block">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-01</P>
            <P type="APPID">0020</P>
          </Address>
          <MinTime unit="s" multiplier="m">10</MinTime>
          <MaxTime unit="s" multiplier="m">2000</MaxTime>
        </GSE>
      </ConnectedAP>
    </SubNetwork>
  </Communication>
  <IED name="NORTH_P1">
    <AccessPoint name="S1">
      <Server>
        <Authentication/>
        <LDevice inst="PROT">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="Intertrips">
              <FCDA ldInst="PROT" lnClass="PSCH" lnInst="1" doName="TxTr" daName="general" fc="ST"/>
            </DataSet>
            <DataSet name="Trips">
              <FCDA ldInst="PROT" lnClass="PTRC" lnInst="1" doName="Tr" fc="ST"/>
            </DataSet>
            <Inputs>
              <ExtRef iedName="CENTER_P1" ldInst="PROT" lnClass="PSCH" lnInst="1" doName="TxBlk" daName="general"/>
            </Inputs>
            <GSEControl name="Intertrip" datSet="Intertrips" appID="intertrip" confRev="1"/>
            <GSEControl name="LocalTrip" datSet="Trips" appID="trip" confRev="1">
              <IEDName>NORTH_BCU</IEDName>
            </GSEControl>
          </LN0>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <IED name="CENTER_P1">
    <AccessPoint name="S1">
      <Server>
        <Authentication/>
        <LDevice inst="PROT">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="Blocks">
              <FCDA ldInst="PROT" lnClass="PSCH" lnInst="1" doName="TxBlk" fc="ST"/>
            </DataSet>
            <Inputs>
              <ExtRef iedName="NORTH_P1" ldInst="PROT" lnClass="PSCH" lnInst="1" doName="TxTr" daName="general"
                      serviceType="GOOSE" srcLDInst="PROT" srcLNClass="LLN0" srcCBName="Intertrip"/>
            </Inputs>
            <GSEControl name="Block" datSet="Blocks" appID="block" confRev="1"/>
          </LN0>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
</SCL>
